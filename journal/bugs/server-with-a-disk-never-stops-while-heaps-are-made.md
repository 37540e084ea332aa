# Server with a disk never stops while heaps are made

**Found by** an independent, model-run test on the way to 0.8. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A server with a disk does not obey `SIGTERM` while programs make about 40 heaps a second.

**Promise.** A server with a disk stops once each of its shards has a sound copy that stays (CATCH-1, OPS-6).
Sixteen programs run short jobs, each in a heap of its own: about 40 new heaps a second. (At 20, a stop took 30 to 52 s.)
A server of the healthy pool gets SIGTERM. It does not stop for as long as the jobs go on, and logs that the other copies of
some shards "are not yet known to be free of corruption". The systemd unit has no time limit, so a rolling restart hangs.

**Cause.** step_out (src/coordinator/repair/departure.cpp) sets `steps_out` only in a call that finds every twin walked
(count_unchecked_twins). Until then Server::takes_shards is true, so each new heap is dealt onto the leaver, and brings
twins that are not walked. The server asks every 100 ms, and a walk counts only in a later call, so it needs a longer gap
with no new heap. A server with no disk is marked as draining first, and so gets none.
In the control the same jobs reopen their heaps.

**A fix to try.** Give no new shard to a server that has asked to stop, while others can take it.

**Fix.** None yet.

**Test.** `tests/known_bugs/server-with-a-disk-never-stops-while-heaps-are-made`, which is expected to fail.
