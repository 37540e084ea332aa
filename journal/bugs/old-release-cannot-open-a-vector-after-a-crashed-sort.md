# Old release cannot open a vector after a crashed sort

**Found by** an independent, model-run test of backups and stored types.

**How it showed.** A 0.3 program is killed in sort or rearrange of a Vector<std::string>, and the operator goes back to
the 0.2 build. The heap is still format 2, so 0.2 opens it, but root() throws TypeMismatch at every start. Only a 0.3
program mends it.

**Cause**, with lines as in 0.3.0: src/containers/sequence/undo_copy.cpp:179-183 saves a longer "u" record, and a stream of
blocks, without raising the format.

**Fix.** The heap becomes format 3 before the record of a streamed copy is saved, so 0.2 refuses it by name.

**Test.** `HeapFormatTest.OnlyASortThatStreamsItsCopyRaisesIt`.

**Cost.** After a sort or rearrangement of elements that are not packed, 0.2 cannot open the heap, even with no crash.

**Tried and failed.** Nothing.
