# A crash after a migration that merged two roots led to live objects being freed

**Found by** an independent, model-run test of the library.

**How it showed.** The migration copied another root's fields, and was killed after the rename. The next start removed that other root, which freed objects that the new one owned.

**Cause.** Copies in the successor had no marks, since a crash discards a successor. That stops being so at the rename.

**Fix.** Every object that was carried over gets a mark before the rename. It goes when one of the two owners does.

**Test.** `RightfulFreesTest.ARootThatWasMergedBeforeACrashLeavesItsObjectsToTheSuccessor`, in `tests/containers/rightful_frees_test.cpp`.

**Cost.** A mark is written and erased for each such object. Its time was not measured. After a crash near the rename, only `Heap::collect` frees those that were still marked.

**Tried and failed.** Nothing.
