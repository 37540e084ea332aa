# A thread that stopped in another's lane held up that lane's new reads

**Found by** a log of every read of the main job that took over 600 µs.

**How it showed.** After a stall of 4 ms, a lane sent several full requests, with reads that had been queued well into the stall. Each had to wait, or be asked for again by its waiter.

**Cause.** A lane was checked for a stuck holder only when its keeper's pulse had stopped. A partner or a helper can stop there too, while the keeper goes on. A keeper also never left its own lane.

**Fix.** A pulse names only the lanes that its keeper found moving. Any other is checked, and all threads avoid one that is stuck, its keeper included.

**Test.** `KeptLaneTest.ItGetsNoReadsWhileAPartnerHasStoppedInItThoughItsKeeperGoesOn`.

**Cost.** None showed flat out.
