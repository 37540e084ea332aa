# Cleaning ahead of eviction, and what limits write-heavy traffic

## The problem

After [the lanes](write-back.md#a-lane-for-each-shard), saving an object still cost about 800 ns, and every write-heavy
target was missed. In 60 s runs of the main job at 8 M/s, one process in three was paced for seconds, and one of its flushes took 2.6 s.

The machines drift by 15% within a minute. So most figures here come from switching a variant on and off inside one run. That has a trap, which we fell
into twice: work can move from one phase to the next. With phases of 13 ms, "help less" looked 6% faster, because it spent
the free room and left the bill to the next phase. Anything that touches eviction needs phases of 200 ms.

## What a dirty object went through

A query thread swept its segment, and copied it into a lane that another core had last written. The segment then lay
idle for a millisecond or two, and was swept again. The background thread read the copy from the sweeper's cache, to seal it.

The second design has the background thread go through probation 8 MiB ahead of the sweep, by the dirty map, and save
what is cold. The copy stays in the cache of the core that sends it, the sweep comes once, and waiting for the pool
costs no memory. It also gives a slow server 14 ms more before anyone notices.

We expected 7%, with the background thread doing all of the copying. It cannot. An object costs it about 600 ns, of which the kernel is 190, copies
95 and the cipher 50, and the flush takes two thirds of each second. So it does about half, skips what it would finish too late, and
sweeps do the rest as before.

## What each change gained by itself

| Change | Gain | Kept |
|---|---|---|
| Cleaning ahead | Idle Zen 3, in one run at 10.5 M/s: p50 76 against 78 µs, p99 164 against 168 and 170. In a profile, eviction and write-back together fell from 1.47 to 1.32 times the benchmark's own time, or 2% of an access. | Yes |
| The index at 39 to 50% full, not 50 to 64% | Finding an entry to erase fell from 5.5 to 0.9 ns an access, and lookups gain likewise. It costs 6 B an object. | Yes |
| A late flush gets 55% of the outbox, not 20% | `all-writes` flat out: longest flush 0.8 s, where it was 1.6 to 2.9 | Yes |
| The same share for every flush | The flush ran ahead of its schedule and starved eviction: p99 28 and 45 ms at 3 M/s | No |
| Sampling six entries before another pass over a waiting segment | In a bulk load, passes over unsaved entries fell from about 14% of the threads' time to 5% | Yes |
| A rest of 25 µs after a look that finds only waiting segments | The evictor's lock fell from 14% of the query threads' time to under 2% in `all-writes` | Yes |
| Stragglers move after 4 ms and at half the slack, not 1 ms and a quarter. A shard is stalled after 10 ms, not 3. | Not separated. An ordinary answer takes about 2 ms, so both rules had fired in ordinary running. | Yes |
| Writers that wait for room send whole frames, in 8 seats and not 4 | Within the noise | Yes |
| Busy threads help in proportion to the pressure | 0% | No |
| Batches of 1 MiB, gathered for 4 ms | Worse by a sixth: the lanes leave the cache | No |
| An outbox three times as large | 0%, or worse | No |
| The background thread only sends while sending is behind | 0% | No |
| Servers look for reads every 12 µs, not 4 | 0 to −3% | No |
| Gathering reads for longer when their server is 85% busy | 0% | No |
| Spreading a card's dirty bits over its cache lines | Within the noise: 10.3 to 8.6 ns an access | Yes |
| Prefetching an entry's dirty bit two visits ahead | −1% | No |
| Prefetching exactly an entry's lines, not its size class | +0.3% | No |
| Prefetching the header for writing and the value for reading | −2.5% | No |

The last three taught us something. A sample that lands on a locked instruction is not that line's cost: the instruction waits for all
earlier stores, and the wait moves to the next one if it is removed. And the number of lines hardly matters, where the number of pages does.

## Why write-heavy traffic stops where it does

Three limits lie within a fifth of each other, at about 2.5 million saved objects a second. Lifting one shows nothing, which is why so many rows above say 0%.

| Limit | Measured in `all-writes`, flat out, on Zen 5 |
|---|---|
| The four servers that are read | No idle time. A write costs about 650 ns: 130 waiting for its index and its old object, 75 for the kernel and cipher, and much of the rest in looks for reads. The other four are half idle. |
| The background thread | 78% of its time in framing, sending and answers, or 270 ns an object, with helpers taking pieces |
| The query threads | About 1.5 µs an access that is not waiting |

The target of 5 M/s needs 3 million objects a second with a fifth in hand. That is 1.5 times each of these. Forwarding would relieve the second limit and
worsen the first.

A bulk load is the same. At 3.5 M objects a second its servers are three quarters busy, at about 900 ns an insert, and a `put` takes 1.1 µs, of
which 380 ns is its one miss in the index.

On Zen 3 the cipher is about three times as slow as on Zen 5, because neither library here has AES-GCM for 256-bit vectors. We did not write our own.

`churn` is bound by its query threads, with a flat profile: its objects are about 600 B, and each write moves one.

## A repair that starved the writes

Runs of 4 s had shown a server's death costing at most 2 bad seconds. In runs of 20 s at 7.2 M/s the program fell half a second behind after a kill, and two
seconds after a pause. A repair asked for a page whenever the streams paused, and at least every 4 ms. A page takes 1 to 3 ms to merge, so on a server that also answered a quarter of
the reads, the floor alone was most of the time that they left. Its four connections also got four shares of the worker to the owner's one.

A worker now measures its time with and without the repair. If clients take under 40%, nothing changes. Otherwise it keeps one page in flight, asks
only while it is under 80% busy, and asks at least every 20 ms.

On an idle Zen 3 machine, in turn, for 20 s with the event at 5 s. The runs with the change also carried a tracer, which costs a few percent.

| | Time that tasks were paced, before and after | p99 | Bad seconds |
|---|---|---|---|
| A pause at 7.2 M/s | 468 s, 0.09 s | 379 ms, 256 µs | 12, 9 |
| A kill at 7.2 M/s | 24 s, 0.005 s | 1.6 ms, 214 µs | 8, 10 |
| A kill at 6.4 M/s | 0, 0 | 143, 171 µs | 0, 1 |

The collapse is gone, and the bad seconds are not. Seven servers do the work of eight and the repair, reads go to more of them in smaller packets, and the
slowest read of a late query mostly waits for its server to look.
