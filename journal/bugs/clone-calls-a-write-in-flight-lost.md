# A clone called a write in flight lost

**Found by** the simulator on 0.6.0: `farheap-sim --clones --disks`, seeds 710097302 and 710126343.

**How it showed.** A clone of a live heap threw `DataLost`, though only one copy had been corrupted, and the owner lost nothing.

**Cause.** A write had reached one server, and was corrupted there. The other server restarted and pulled its twin's tail, so both had it corrupt. The owner still held the write, and would have sent it again, but the snapshot came first.
The corrupt versions were 716 under a watermark of 715, and 53 under one of 3.

**Fix.** A snapshot remembers the watermark at its cut. Its server checks the few objects above that, and refuses a corrupt one with a reason of its own. If neither copy has it sound and the heap is not closed, the copy starts again, and throws `Unavailable` the third time.

**Test.** `Snapshot.OfACorruptWriteInFlightIsNoLossAndAnotherSucceeds`.

**Cost.** One checksum for each object in the tail. An object that is corrupt on both servers before its watermark has come gives `Unavailable` at first, and `DataLost` later.

**Ruled out on reading.** Starting again whenever the heap has an owner needs no word from the server, but would never report a real loss in a live heap. Giving the value that the write replaced would break the one instant, since later writes may be in the snapshot.
