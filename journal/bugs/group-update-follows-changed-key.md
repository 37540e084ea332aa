# A group's update followed a key that its callback changed

**Found by** an independent, model-run test of the client library.

**How it showed.** `group.update(m, head, [&](Job& j) { head = j.next; })` overwrote the next job.

**Cause.** The key was a view of the caller's variable, and was read again for the store.

**Fix.** Calls that run the program's code copy the key first, with `copy_key` or `copy_key_bytes`. `ListMap::append` of a range does too.

**Test.** `BorrowedKeyTest.AnUpdateWhoseCallbackChangesTheKeyWritesOnlyItsOwn`.

**Cost.** One copy of the key in such a call. It was not measured by itself.

**Tried and failed.** Copying every key, in a trial before this fix, added 5 ns to a 14 ns local `get`, so plain reads and puts still borrow theirs.
