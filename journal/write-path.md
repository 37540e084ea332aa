# The whole path of a write-back

## The problem

A write-back cost about 880 ns of the client's cores under `perf`, or a fifth of the main job. The aim was 300, in steps of under 15 µs.
**It reached about 500 with a query thread on every core, and 400 where the background thread has a core.**

Figures are from a shared Zen 5 virtual machine. Variants were switched at random every 16 ms inside one run, and each stage was timed with `rdtsc`.

| Stage, with 8 threads flat out | Before, ns | After |
|---|---|---|
| Marking, finding, copying and the checksum | 380 | 220 |
| Sealing, twice | 205 | 90 |
| The kernel's send, twice | 200 | 140 |
| The loop, answers and `malloc` | 100 | 55 |

A record is copied five times in the client: into its lane, and for each server into a buffer and into the kernel. It has one checksum and two sealings.
About 190 records share a send, and 400 an answer.

## The floor

A mock had only the moving of bytes: eight threads wrote records of 300 B into pages, sealed each other's, and sent them to eight polling receivers, amid random reads of 512 MiB.

| Writing | ns | Sealing twice | ns | Sending twice | ns |
|---|---|---|---|---|---|
| Prefetch, copy, a locked instruction | 62 | In parts, with loading ahead | 129 | 58 KB, from any thread | 140 |
| Into huge pages | 60 | Whole pages | 90 | From one thread for each socket | 114 |
| Prefetching a slice ahead | 36, and 13 elsewhere | Copied first | 92 | In two sends of 29 KB | 196 |
| Staged, then `rep movsb` | 31 | All in the cache | 28 | In one send of 116 KB | 141 |
| Staged, then streaming stores | 21, and 20 for the readers | | | By `vmsplice` | 91, and 55 more to seal |

So 230 ns is the least for two TLS streams, before any bookkeeping. A send costs about 8 µs and a little for each byte, and its profile is flat. Staging would have gained 26 ns, and depends on the
processor, so it was not built.

The prototype seals what its own core has just written. That does not carry over: placement mixes the pairs of servers, so that repair is parallel. A partition's records therefore go to five
servers, and sending them itself would take sends of a quarter the size. Only forwarding the second copy would remove more, at most 130 ns, and that is a new protocol.

## What each change gained

In ns for each write-back of the main job, flat out on 8 threads.

| Change | Stage | Without | With |
|---|---|---|---|
| Two passes under several lanes' locks (from two runs, the first under `perf`) | `Outbox::save` | About 215 | 152 |
| The checksum in the copy, a word at a time | `Outbox::save` | 147 | 133 |
| Loading 10 places ahead, for 4 | `Outbox::save` | 119 | 114 |
| Pages of 32 KiB for busy lanes of a large budget | Saving, sealing and the loop | 362 | 327 |
| Gathering a TLS record, then sealing it in place | Sealing | 142 | 108 |
| Frames of 256 KiB, for 144 | Sealing, sending and the loop | 306 | 281 |
| A regular thread for each connection; the same at 11 M/s | Sending | 145; 156 | 141; 143 |
| Sealing and sending as two steps | Both | 260 | 279 |

The last row is a cost. It keeps steps near 10 and 14 µs with full segments, in place of slices of 24 KiB that doubled the work. At 11 M/s it took the mean query from 108 to 105 µs, and late ones from 4.9% to 4.1%.

With everything in the cache, values of mixed sizes take 34 ns to checksum and copy with ISA-L and `memcpy`, and 22 in one loop. Reads use the same loop, at 21 for 30.

## Pacing the background thread's flush

With a core of its own, the barrier's task saved everything in 300 to 500 ms. That filled the thread, so query threads had to evict. It now keeps to the keepers' schedule while eviction goes on, and such a flush takes 700 ms.
These are pairs of 3 s runs in one process, on 7 threads.

| | At full speed | Paced |
|---|---|---|
| Tasks flat out, M/s | 15.8, 16.5, 14.6 | 16.4, 17.7, 15.4 |
| Pipelines flat out, M/s | 19.4 | 21.0 |
| Tasks at 13 M/s: p99, µs | 1,713, 2,116, 1,811 | 409, 1,342, 153 |
| Pipelines at 13, 14 and 14 M/s: p99, µs | 209, 1,448, 644 | 2,904, 163, 223 |

That schedule [was too slow for smaller flushes](bugs/modest-flush-takes-the-whole-schedule.md), so it is now bounded.

Pumping a whole batch in each of that thread's rounds, sending one slice in a round, and keeping loans for a second each moved `all-writes` by under 4%, and were left out.

## What failed, and wrong guesses

- The first guess was that small pages made sealing slow. Huge ones gained 9 ns of 135.
- [An earlier trial](stream-roles.md) found that copying before sealing gains nothing, and the mock found that loading ahead does harm. In the job both gain: without loading ahead, sealing took 94 ns for 86.
- Holding up to 24 lanes at once made loaders spin for 140 ns an object, since their segments mix all shards. A copier now holds nine, and waits only when it can take none.
- Batches of twice the size gained 12 to 25 ns, but nothing on the background thread. They would double the time for which a small budget's segments wait, and one of three such runs at 13 M/s was overloaded, so they were left out.
- Polling the loop a quarter as often gained 3 ns.
- A first version of passing a stuck lane by never made a long copy whose lane it had waited for. The program simulator hung in 3 seeds of 200.

## Writes to resident objects

These were left alone. In a pipeline, the lock and its release take 14 ns a write. Marking an object dirty takes 31 ns a write-back, most of it at the first locked instruction after the visitor's stores.
A guard takes about 110 ns, and the largest parts are the first touch of the object and its lock, whose lines another core has. The old value's bookkeeping is about 15, and its copy as much again.

## Loads

A server inserted a key by searching from the root, descending again for room, and probing again. It now probes once, in the leaf that its lookup found, and loads a leaf whole before rebuilding it.
Those functions went from 157 to 90 ns. A loader's `put` still waits 210 ns for its bucket, and copying out costs it 220, since all loaders share all lanes.

`bulk-load --preallocate` went from 4.0 M/s, with only the first changes and under `perf`, to 5.6 and 5.8. Sweeping a loader's segment shard by shard (8867c28e) took copying from 220 to 76 ns, but loaded 5.3 and 5.7 M/s, so it was removed.
Allocating while the bucket loads gave 5.7. The servers take about 550 ns for an insert, so they would stop at about 7 M/s.

## The companions

The rest of the runtime changed meanwhile, and the machine's speed drifted by a sixth. `all-writes` went from 6.1 M/s under `perf` to between 6.6 and 7.8, against an aim of 10. `--value 2KiB --rate 2e6` had a p99 of 136 µs in one run of 4 s.
`churn` flat out made 4.2 and 4.4 M/s, against 4.7 and 4.3. Its median went from 190 to 240 µs, and its flush from 230 to 400 ms or more, before flushes were paced. The cause was not found.
It did not show later with `--data 3GiB --rate 2e6 --seconds 5`: in three alternating runs, the longest flush took 164 to 217 ms, against 269 to 301 for 0.4.0.

## Disks: no gain

When all servers share a disk, a hitch stalls them together, and no shard counts as stalled. 22d65c3a also counted a batch that took 10 ms longer than usual, so that eviction moved dirty objects aside.
In one run each of `main-job --disk --data 3200MiB --rate 7e6 --seconds 14`, the p99 went from 12.7 to 6.8 ms, but late queries from 10% to 16%, and the longest flush from 757 to 921 ms. It was removed.
Even the best seconds had a p99 of 223 µs.
