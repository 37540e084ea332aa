# Old release cannot open a vector after a crashed sort

**Found by** an independent, model-run test of backups and stored types.

**How it showed.** A 0.3 program is killed in sort or rearrange of a Vector<std::string>, and the operator goes back to
the 0.2 build. The heap is still format 2, so 0.2 opens it, but root() throws TypeMismatch at every start. Only a 0.3
program mends it.

**Cause**, with lines as in 0.3.0: src/containers/undo_copy.cpp:179-183 saves a longer "u" record, and a stream of
blocks, without raising the format.

**Fix.** None yet.

**Test.** `tests/known_bugs/old-release-cannot-open-a-vector-after-a-crashed-sort`, which is expected to fail.
