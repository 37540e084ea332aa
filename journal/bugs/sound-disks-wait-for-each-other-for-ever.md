# Sound disks waited for each other for ever

**Found by** seeds of the simulator, which an independent, model-run test repeated on real processes.

**How it showed.** A's link flapped, and A and B then lost power with writes in flight. Every server ran with a sound disk, but 21 shards stayed unchecked until `accept-loss`.

**Cause.** B's copy was whole but ousted, and an ousted copy took no tail. So it could not pass, and no other copy could be replaced without it.

**Fix.** An ousted copy takes the tails that it needs, unless a complete member has passed or a new owner has set it aside.

**Test.** `CopyCheck.AnOustedCopyMergesAMembersTailUnlessACompleteOneHasPassed`.

**Cost.** By reading, the copy can take an unsaved write that the last save notice does not allow for. To show, that needs the loss of the member that it came from, the owner's crash, and a later repair that falls back on this copy. An unconfirmed write would then appear late. No seed has shown it, and a try to force it failed (`UnsavedWriteAfterAnOusting.*`). The run that brings the member that write also brings a watermark of the later epoch. The ousted copy passes on that, and takes no tail. The try had one ousted copy, in a shard that was never lost.

**Tried and failed.** The first version [crashed a server](ended-copy-takes-a-tail.md) whose copy was dropped while the tail was on its way. Passing at the member's watermark, with no merge, was ruled out on reading: a repair may pull from that copy alone, and a disk that is old by one batch would give an old value.
