# Many threads on a few hot keys

Figures are from `farheap-bench speed-up` with Zipf 0.99 keys, on 15 of a virtual machine's 32 vCPUs while the others were compiling.
Variants took turns within one process, over 256 MiB of values. Runs on 28 threads were tried, but a guard's holder then kept losing its core.

## The problem

From 7 threads to 28, a resident job with 40% writes fell from 26 M accesses a second to 20. A table in RAM with a spin lock for each key did
the same, which had been taken to mean that nothing could be done.

## The floor

The hottest of four million keys gets 5.9% of the accesses, so it is in 62% of the queries of 16 keys. A guard gives the caller a pointer, so the
value must come to the caller's core. That takes two trips of about 200 ns here: the line with the lock, and then the value's lines with the checker's own.
So no design with guards passes 16 ÷ (0.62 × 0.4 µs), or 64 M/s. Three quarters of linear would be 78.

At 20 M/s the key was taking 850 ns for each access, and was visited 0.94 times a query. Both could be lowered.

Uniform keys have another limit. Work that shares nothing at all gets only 80% of linear from 4 threads to 15 here, probably because vCPUs share cores.

## What was tried

| M/s on 15 threads, in two runs | 40% writes | 5% writes |
|---|---|---|
| Before | 19.7, 19.8 | 47, 47 |
| Waiters back off, from 32 pauses to 256 | 25.3, 25.1 | 48, 46 |
| And batches treat contended keys apart (in use) | 37.2, 33.6 | 59, 61 |
| And a bias after 15 reads, however many threads there are | 34.3, 32.9 | 48, 49 |
| And no write ends a bias (1dbdec7) | 18.2, 17.3 | 45, 43 |

**Backing off.** Each look at a guarded entry took two of its lines from the holder, who then had to fetch them back to finish.

**Batches.** A batch loads each object seven visits ahead, for writing. For a hot key that takes every line from the present holder, and they are gone again by
the visit. Now a thread remembers 32 keys that it has found guarded, and does not load those. `for_each_ready` also makes all its visits to one in a row.

In an earlier run on 14 threads, neither gained anything by itself with 40% writes: 22.1 and 20.2 against 22.2, since the waiters' looks still took the lines.
With the back-off, no loading gave 31.8 against 28.0, and both 35.4. With 5% writes, no loading is most of the gain: 48 and 54 against 39 and 47.

**Readers that write nothing.** Optimistic reads cannot hand out a pointer. The nearest thing is to keep the entry biased, so that readers only publish a hazard
pointer. But then each write reads a line from every thread, with the key locked. It lost even with 5% writes.

Loading the value's lines just after the lock was won, or just before the visit, changed nothing. Nor did a pause before the first try.

Running each `update` on the holder's core would beat the floor, but the job uses guards, and a caller's function may rely on its own thread. It was not built.

## What remains

The key now changes hands every 780 ns, which is twice the floor. A thread with other tasks, or in an atomic group, backs off only briefly, since it has better things to do.

## From 7 threads to 28

On an idle Zen 3 machine, in one run, Zipf keys with 40% writes went from 29 to 28 M/s, where they had gone from 26 to 20. With 5% writes they got 44% of linear, against 19% for the
table in RAM. Uniform keys got 64%, as that table did, and work that shares nothing got 79%. So the gain at 15 threads did not carry to the target.
