# An owner's silence is counted a second late

**Found by** the program simulator, in one of 3,700 seeds: 140007. Later builds pass that seed, since any change moves a seed's course. A search on one of them met the same violation at seed 141971, which was traced.

**How it shows.** The program's streams break at 3.429 s, and it crashes at 3.532 s. Each open for the next 4.2 s throws `Unavailable`: "the heap's last owner is being given time to answer". The last began at 7.43 s, which is just over the 4 s from the fault that the checker allows. Nothing is lost.

**Cause,** from reading. The times in the trace fit it. The broken streams had taken the owner's lifelines, so no server could prove its end, and the leader waits for `owner_timeout` of silence, which is 3 s.
But a server reports the owner as active for a second after its last packet (`kActiveFor`), plus up to two heartbeats of 250 ms, and `contest_owner` starts counting only when no server does. So the verdict comes 4 to 4.5 s after the crash.
The checker counts its 4 s from the end of the fault, and not from the crash. So it fails when a crash follows such a fault before the owner has new lifelines.

**Fix. It is open,** and none was tried. The leader could count that second as silence. That would also fence a paused owner a second sooner, which is what the manual says: after 3 s. The checker was not changed.

**Test.** None but the seeds.
