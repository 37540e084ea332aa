# A heap that was made on old disks made the right disks old

**Found by** an independent, model-run test.

**How it showed.** Old images were mounted by mistake, and a program made a heap on them. The operator then mounted the right disks, as the manual says. Those now counted as old: no heap opened, and the new heap's flushed writes were only on the images.

**Cause.** New heaps were dealt to servers whose disks were known to be old. Their writes raised the sync count, which is one number for the whole disk.

**Fix.** A server takes no shard of a new heap, and none by a move, while all its heaps are unchecked ones from an old disk. If fewer than two servers are left, the open throws `Unavailable`, and says why.

**Test.** `OldDisks.TakeNoNewHeapThatWouldMakeTheRightOnesOld`.

**Cost.** A pool of old disks makes no heap until an operator has mounted the right ones, or sealed or removed a heap's old copies.

**Ruled out.** Barring a disk with any such heap: `accept-loss` of one heap could then not be followed by its clone until every other heap was sealed too. A count for each heap would grow with the heaps, in a key that rides on the leader's claim.

**Left.** A repair may still choose such a server, and a sound twin still refills its copies. Either makes the right disk old, which is then refilled in turn.
