# `accept-loss` passes a disk that has forgotten its fill

This bug is open.

**Found by** seed 2320339 of `--disks --losses`. It fails on 97a46315 too. It was never seen on a real pool.

**How it showed.** A server was filled, and the record called it complete. Within 10 ms its disk went back, by too little for etcd to know. The shard's other whole copies were then destroyed. After `accept-loss` the heap opened, and a key that had been saved before the fill read as absent.

**Cause.** A disk that is not known to be old is taken to lack only its last second's writes. But a fill in that second brings writes of any age, so the whole shard can be missing.

**Fix.** None yet. The copy can see that the record credits it with more than it remembers, and two rules that seal the heap on that were built.

| A waiver does not pass a copy | Result |
|---|---|
| With any unsettled span that starts before it remembers | Of 2,550 seeds with disks, 18 sealed a heap though no shard rested on an old disk. A sound disk that never got the record of its joining looks the same. |
| With such a span from the shard's start | It seals the heap in the seed above. Two of those 18 still sealed: 2320006 of `--losses --disks`, and 2320211 of `--forgets --accepts-losses --absences --disks`. They were not traced. |

The next thing to try is to make such a disk known to be old. The write that credits a fill should carry the sync counts, which now go at most three times a second. The heartbeat that reports the fill must also give the count that its gate waits for, and not the one that was synced when it was composed.

**Test.** `LastCopysCheck.KnownBugPassesACopyThatHasForgottenItsFill` shows the verdict, and is expected to fail. With that fix it must give way to a test of the whole pool.

**Cost.** None, as nothing has changed.
