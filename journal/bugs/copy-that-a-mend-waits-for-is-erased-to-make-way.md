# A copy that a mend waited for was erased to make way

**Found by** an independent, model-run test of the pool under faults.

**How it showed.** A was paused and replaced. B had corrupt values, and its new twin, which was asking A for them, was paused too.
A woke, and the leader had it erase its copy to join again. All 400 keys threw `DataLost`.

**Cause.** `make_way` asked only whether a complete member was alive. It ignored damage notes, and there is no note at all if
nobody has read B yet.

**Fix.** The member that is left first walks its copy and mends from the one that makes way, as before a stop. A mend no longer
hangs on a silent complete member, and is reported for as long as it runs.

**Test.** `RecalledSoundCopy.*`.

**Cost.** With no spare server, saving waits for one walk of the shard, and a few seconds more if anything is corrupt. Not
measured.

**Tried and failed.** The walk alone. The mend asked the paused member for ever and told nobody, so its count of corrupt objects
stood still, and that passed for having mended all that it could. A server of 0.5 still does that.
