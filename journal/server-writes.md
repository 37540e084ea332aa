# A cheaper write in the server

At twice the main job's rate, its one-core servers would have been saturated. The aim was a third of 3dd9ab7e's cost for a write, all in. **It reached
about 45%.** Figures are from 16 vCPUs of a Zen 5 virtual machine whose other 16 were compiling. Runs differ by a third, so variants
alternated inside one process, or ran on different servers of one job.

| | 3dd9ab7e | c3239b44 |
|---|---|---|
| Busy time for each write, in servers of one `main-job --rate 12e6` that answer few reads | 700, 700 ns | 300, 310, 320, 340 ns |
| The share of their core that its other servers use | 52% to 69% | 40% to 51% |
| `server-store`, six runs: an overwrite | 397 to 488 ns | 168 to 199 ns |
| With a new size; an insert | 421 to 550; 405 to 501 ns | 277 to 318; 283 to 341 ns |
| A read, in requests of 32; of 5; alone | 149 to 210; 221 to 275; 805 to 890 ns | 110 to 124; 229 to 280; 815 to 851 ns |

## The roofline

| Random places in 2 GiB of huge pages | ns each |
|---|---|
| One at a time | 344 |
| 24 prefetches in a tight loop: one line; six | 23; 31 |
| The same with 120 instructions between them | 43; 56 |
| Amid 92 ns of other work for each: prefetched singly; 4; 16 at a time | 136; 48; 30 more |

The guess was that a prefetch is free, so that a rolling pipeline would hide every miss. The last row says otherwise: one that misses the TLB seems to
hold its place in the core until the page walk ends. So `look_up` works out a step's addresses first, and then asks for all of them in a loop that
does nothing else. A key needs a cell, an entry and an object, or about 70 ns. In the main job it takes 120 to 150, where it took 220 to 280. Receiving, decrypting and two
copies add about 100, so the aim of 250 ns leaves next to nothing for the rest.

## Where the old value goes

An overwritten object kept its slot until the watermark. The new one therefore landed in cold memory, and the watermark fetched the old one again.

| Design, alternating in `server-store` | Watermark 2 MiB behind | One frame behind | Frames of 16 KiB |
|---|---|---|---|
| The old slot is kept, with the new lookup | 437 ns | 372 | 285 |
| The old value is copied into the tail, and its slot serves a write of the next run (88f0453d) | 221 | 255 | 276 |
| That again, in a later run | 176 | 179 | 211 |
| Copied, and overwritten in place (a trial of c3239b44) | 135 | 132 | 165 |

A tail's chunk says at which watermark all of it is saved, so it is dropped unread. Objects stay immutable, and other workers read them with no lock.
Overwriting in place is safe only where no other thread reads, so **only a server with one worker does it**, as the main job's are. Others pay about a fifth more in all. A sequence lock was
turned down [before](server-store.md#immutable-objects-not-a-sequence-lock), for reasons that still hold. Values over about 2 KiB, erasures, fills and servers
that are short of memory keep the old slot.

| Also tried, each by itself | Result |
|---|---|
| Runs of 16; of 48, for 32 | 8% slower; 3% faster, with longer waits for reads |
| Asking for each object's first line before the others | 8% slower |
| Prefetching for writing; past the outer caches | No change; 5% slower |
| Copying into a tail that is nearly empty | 6% faster in small frames. It would take 4 KiB for each shard with one unsaved write, so it was left out. |
| Storing the header as two words | `Object::make` went from 107 to 39 ns in the job's profile, together with prefetching the tail's end. GCC had moved the 128 bits through the stack. |

## What a read waits for

`perf` misled at first: a sample costs this machine about 20 µs, and at 5 kHz it seemed that every kind of step had a long tail. Without it, a
temporary probe recorded each step of over 12 µs in the main job.

| Cause | A second | Done |
|---|---|---|
| Gaps of about 40 µs in any step, presumably the timer and the host | About 500 | Nothing can be |
| A stream's `recv`, of 12 to 16 µs | 100 to 360 | Nothing |
| Applying a run of writes | 40, no more than its share of those gaps | It looks for reads halfway. That by itself was within the noise. |
| A second copy's server was asleep | 20 or more sleeps | 21db1d88 |

The last was a surprise. Such a server gets its reads in a burst when the first copy stalls, and up to 8% of them took over 150 µs. A worker now
polls for longer the busier it has been, and under 0.5% did, unless another program shared its core. A watermark over many erasures also freed them all in one go. It now gives way (b69905f9), which was not timed.

A request of 30 keys takes 14 to 19 µs in the server on average, send included. At the same load the old server's mean was within the noise of
the new one's: 17 to 32 µs against 16 to 27, for requests of 13 keys. The gain is time to spare.

## A thousand heaps

A heartbeat's slices of 20 µs preempted a worker often enough to pass for another program, so it slept after each request. It now
discounts them (19751683). One run each of `hot-server --rate 3e5 --workers 3 --second-workers 1 --cores 7 --background-cores 3 --light`:

| | 3dd9ab7e | f2c42b72 |
|---|---|---|
| Sleeps a second | 2,886 | 0 |
| p99 inside the server; over the echo's | 91 µs; 1.85 | 68 µs; 1.45 |
| p99 of a client with its own core; over the echo's | 119 µs; 1.80 | 93 µs; 1.52 |

A later run had 117 and 121 µs, in a minute when the echo had 101 and 883. Finding an object there is five misses in a row, and took 1.5 µs: the shard, its list of tables, the table, the leaf and the object. The shard now names its
largest table, which overlaps two of them (178be027). That was not measured.

## Repair

Its profile is flat. A walk no longer finds again what it has just listed, a leaf is built from a bitmap of its vacancies, and a fill skips
the staged lookup, since its keys come in order (f2c42b72). `failover --held-gb 4 --cores 4 --workers 3 --rate 1e6` repaired in 2.4, 2.9, 3.5 and 3.7 s,
against 3.2, 3.7 and 3.9 s for 3dd9ab7e. That is far from the half that was wanted. What is left is copying (86 ns an object), fresh pages (60 to 100), the
cipher (63), the source's misses (66), the checksum (49), probing (49) and allocating (46).
