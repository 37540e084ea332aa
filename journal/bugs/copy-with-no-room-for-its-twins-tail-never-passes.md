# Copy with no room for its twins tail never passes

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A small, 80% full server loses power 2 s before a larger twin, under overwrites. Its copies never pass, and the heaps do not open.

**Cause.** To pass, a copy must merge its twin's unsaved tail, and it kept the old values too. Only an owner could shorten the tail, and none could open the heap.

**Fix.** When the two are the shard's only members, both then have the write, so no old value is needed: the same holds for an owner's writes. Old values are kept until they take half of the unused room, and stand-ins after that.

**Test.** `RoomToReturn.IsNotNeededForWhatTheTwinsTailReplaces`.

**Cost.** None known. A copy that is ousted, or whose shard has three members, still keeps every old value.

**Tried and failed.** Nothing.
