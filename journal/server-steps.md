# Bounding a server's steps

In the main job, 20% to 43% of late queries had waited for a server. The suspects were long steps of writing, TLS records, the index's growth, page faults,
heartbeats, scrubbing and repair. [An earlier search](server-tail.md) had found mostly the machine's own gaps. So did this one, and four things of ours.

A temporary probe named every stretch of a worker's time, and charged each request of over 60 µs to the stretches that it had waited behind. Variants alternated every 50 ms inside
one run, on 20 vCPUs of a Zen 5 whose other 12 were compiling. A request's time runs from its arrival in the kernel to the end of its send, less the injected delay. Each figure is of one run.

## Where the time goes

This is `main-job --rate 7e6` at the start. Four servers took the reads, at 50,000 requests of 7 keys a second each.

| Step | Mean, µs | µs of a slow request's wait |
|---|---|---|
| Receiving a request; opening it | 1.7; 0.2 | 17 |
| Looking up and copying; sealing | 1.9; 0.5 | 17 |
| Sending the reply | 5.7 | 42 |
| Receiving a slice of writes; decrypting it | 4.0; 3.0 | 4 |
| Finding 32 writes' objects; applying them | 4.7; 4.4 | 7 |
| Acknowledging a frame | 12 | 1 |
| Polling, with nothing to do | | 16 |

Three quarters of a request is the kernel's. Every kind of step has gaps of over 25 µs in proportion to its time, about 400 a second in all, and 250 of those are the guest's timer.
**Writes are an eighth of a slow request's wait,** since reads go first and a step is short. Scrubbing took under 0.02% of a core, in runs too short to see much of it.

**A wrong premise** was that a server takes only 0.6 M writes a second. That is a bulk load into memory that the host has never backed, where the worker spends 55% of its time in
faults of 6 ms. With backed memory the same load took half as long. An overwrite costs 430 ns in all, which is 2.3 M a second.

## What was ours

| Cause | Change | Gain by itself |
|---|---|---|
| A heartbeat took the worker's core for 150 to 210 µs, four times a second, even with one heap. It was all cold code: 30 to wake, 80 to compose, 20 to test for a descriptor and 40 to send. | It yields between slices of 8 µs, and the worker hands the core back when idle. A sleep needs a timer, which costs more than a slice here. | Requests of over 150 µs: 0.05% → 0.01% |
| A repair's steps took 7 to 15 µs. | Each is two: listing and copying, sealing and sending, checking and merging. | Such steps of over 10 µs: 6,500 → 2,200 a second. The p99 in the server hardly moved, 49 → 48 µs, and the repair's share of the core did not. |
| In `churn`, a run of 32 writes spans up to eight shards, and took 12 µs. | A look between shards | Steps of over 10 µs: 3,800 → about 1,100 a second. A request's p90: 30 → 25 µs. |
| The pieces of values over 2 KiB were fetched one by one. | All of a request's, or a watermark's, are fetched together. | With `--value 2KiB`, answering 20 keys: 11.2 → 8.3 µs, and a request's p99: 102 → 90 µs. Applying a write: 875 → about 790 ns. |

A kernel may ignore a yield, and a worker that is never idle keeps the core for milliseconds. In both cases the heartbeat sleeps between slices, as it used to.

| Also tried, and never committed | Result |
|---|---|
| Sending a repair's page in slices of 16 KiB, not 32 | 40% more time in sending, and no shorter tail |
| Starting no step within 4 µs of a held reply's time, not 1.5 | The same tail, and a fifth less repair |
| Fetching the whole of the next free slot, not its first six lines | 835 ns to apply a write of 2 KiB, against 771 |
| Finding a table once for a stretch of writes | 156 ns to find a write's object, against 155 |
| Fetching half a line beyond an entry's home, not a whole one | 153 |
| Not reading the leaf's header before an overwrite in place | 146. It would need a count of rebuilds in each table, for 2% of a write. |

## A server killed or paused

| `main-job` | Bad seconds | Repair |
|---|---|---|
| `failure@7e6`, before | 3 of 6 | About 3 s |
| `failure@8e6`, with the variants alternating | 0 of 9 | About 3 s |
| `failure@10e6` | 1 of 10 | About 6 s, since it gets what clients leave |
| `pause@10e6` | 3 of 10 | |
| With reads spread over all eight servers: `failure@10e6`; `pause@10e6` | 4 of 10; 4 of 10 | |
| The same, `failure@9e6`, twice | 3 of 12; 5 of 12 | Over 7 s, in the second |

The target of two bad seconds is **not shown**. These ran minutes apart, and the machine's state explains more of the differences than the changes do. Of the last four runs' 16 bad seconds, seven came before the fault.
For two or three seconds at a time, first touches of old memory stalled in every server at once: lookups of over 25 µs rose from 30 a second to 1,300 or more. Prefetches did not stall, so these were
presumably page faults, from the host's or the guest's management of memory.

Spreading the reads costs the servers time. At 9 M/s each then gets about 40,000 requests of 6 keys a second, and is 60% busy before any repair.

## A thousand clients

`hot-server` mostly times its senders, so `hot-server-thin` times the server alone. A first version had the server's own workers echo in alternate slots, which needs a switch in the product.
Now a bare echo takes the same load at the same time, on other cores.

A request there costs 9.5 µs with the probe: 5.5 to send, 1.8 to receive, 0.7 to open, 1.6 to find and 0.2 to seal. So even a free lookup would leave a worker three quarters as busy.

| Change | Gain by itself |
|---|---|
| A channel's key is fetched with the rest of its state | Opening: 0.74 → 0.65 µs |
| A heartbeat fetches 16 heaps at once, and no longer searches a tree for each | Not measured apart. Heartbeats took 3.4% of a core before. |
| A worker keeps polling while it has eight reads for each time that it is preempted. A client on its own core preempts it for every read, so that case still sleeps. | Not timed: no rival shared a worker's core in these runs. Beside etcd, one had slept 9,900 times a second. |
| Huge pages for `malloc` (left out) | None, in one pair of runs |

| p50 and p99, µs, in runs of 3 or 4 s | 55,000 a second for each worker | The echo | 80,000 | The echo |
|---|---|---|---|---|
| Before all of this page's changes, two runs | 12.0, 52; 12.8, 51 | 8.5, 30; 8.8, 31 | 15.5, 67; 17.2, 66 | 8.6, 32; 8.0, 30 |
| After, in turn with the second | 11.6, 41 | 8.3, 23 | 15.2, 58 | 8.6, 28 |

So the p99 at 80,000 is far under its target of 500 µs, and was before on this machine. At 55,000 it is 1.7 times the echo's, as before, and the target of 1.5 is **missed**.
The timer's gaps alone are about 1% of the time, so the echo's p99 falls on either side of them from run to run.

## Still unbounded

[long-steps](long-steps.md) takes these up.

- A TLS handshake takes a worker over 200 µs, two or three times a second as a repair starts.
- A repair's page that has unsaved objects reads its shard's whole tail in one step. That is rare, but took over 200 µs twenty times a second while the client was behind.
- A reply that wakes a sleeping client over loopback takes 40 to 55 µs to send.
- A few seconds after 1,000 clients have loaded, each worker once stopped for about 5 ms. The guess is that `malloc` returns their frames' buffers all at once.
