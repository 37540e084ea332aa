# List published after a crash in `clear` cannot be read

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** A flush ended while `List::clear` was freeing nodes, and the program was killed. `publish` accepted the heap, and every reader's `root()` threw `UsageError`.

**Cause.** The list had an exact summary and stray nodes. `Ring::recover` saw too many keys and ran `follow_links`, which writes.

**Fix.** A reader trusts an exact summary, and leaves the strays. So versions that 0.7 published in this state can be read. See [the decision](../readers-never-write.md).

**Test.** `Readers.ReadAListWhoseClearHasLeftNodes`.

**Cost.** The strays keep their room until the version goes, unless an owner opens the root before publishing.
