# A miss with no shared state

## The problem

In pipelines a miss cost 108 to 153 ns of each access, against 11 in the prototype. Its fetch came from a common pool, its read went through an inbox to a link that two keepers shared,
its value was copied to a [tray](one-hit-objects.md) by whichever of them received it, and its visit polled a word that the other had written. No function stood out. The hot instructions all read or locked another core's lines.

A server for each keeper [had been tried](read-requests.md#a-server-for-each-keeper) inside that machinery, and gained nothing. An unsafe trial that went round all of it gained 7%.

Figures are from the main job with seven keepers, on a shared 32-vCPU virtual machine with AVX-512, whose speed drifted by a fifth.

## The design

A keeper starts, sends and answers its own fetches, on a socket that no other thread touches. Only the slot in the index is shared, and it still proves that an answer is the newest value.

| Question | Answer | What else was weighed |
|---|---|---|
| What if the keeper stops? | Whoever wants the object takes the slot, in one compare-and-swap on the fetch. A visit's second fetch is shared, so two keepers cannot displace each other for ever. | Others serving its socket, as with kept lanes. That needs the pulses and locks that this removes. |
| What if the server is slow? | The late reads go to the shared links. The direct link rests for 100 µs, four times as long each time, and half as long after each timely reply. Real reads are its probes. | Its own hedges, trials and reports, which would be a second copy of the reader |
| And the late reply? | It is still used if it comes first. | The first version dropped it. A server that was only asleep would then cost a second trip. |
| Which keeper has a key? | One of those whose servers have a copy, by their weights. The weights already followed the length of turns, and so also make up for seven keepers on eight servers. | A fixed table, as in the trial, which cannot relieve the keeper of the hottest keys. A flow for each change of weight, which is dearer and moves more keys. |
| Which servers? | The preferred ones, and one of second copies for each keeper beyond those, up to twice the heap's width. Seven keepers use seven servers. | All eight: some keeper would send twice the requests. |
| No slot at all | Not built | Every eviction would have to write a shared record of departures. |

`Pair::in_order` chooses every read's server, and `may_ask_either` says whether the second copy is a choice.

## What it gains

These took turns each second in one run, three times. The first row is the old path, but without its trays, which were worth 2 to 3%.

| | Flat out, M/s | p99 at 12 M/s, µs |
|---|---|---|
| Kept lanes, on four servers | 15.5, 16.6, 17.5 | 191, 210, 614 |
| Own fetches, from preferred copies only | 15.6, 17.0, 17.8 | 235, 183, 3,918 |
| With a server for each keeper | 15.7, 17.6, 18.4 | 181, 211, 188 |
| And gathering for 44 µs, in place of up to 56 | 18.6, 18.9, 19.0 | 190, 176, 231 |

By profile, the functions of fetches, parked visits and links went from 66 ns of an access to 34. That counts the seven keepers alone, and no kernel, cipher or checksum. The first profile was at 15.5 M/s, and the second at about 19.5, after hits had become cheaper too.

The rest were switched at random every 14 ms in one run, each by itself. Figures are means of the middle half of 62 slots.

| Change | Flat out, M/s | Over 200 µs at 15 M/s, % | |
|---|---|---|---|
| None | 19.7 | 0.58 | |
| All misses on the common lane | 16.9 | 10.0 | What a resting link costs |
| Every value becomes an entry | 18.6 | 1.63 | So reading on the reply gains 6% |
| Looking for a reply after 26 µs | 19.9 | 0.53 | Kept, as three quarters of the fastest trip. The old estimate fed on its own late looks. |
| Sending before the hits run, if due | 19.5 | 0.50 | |
| The same, if nearly due | 19.3 | 0.30 | Kept |
| Gathering for 30 µs | 19.5 | 0.54 | 36 was chosen. |
| Also receiving before the first visits | 19.3 | 1.07 | Dropped |
| A request is late 50 µs sooner | 19.9 | 0.94 | Dropped |
| Sending after 8 µs of idleness, in place of 4 | 19.8 | 0.78 | Dropped |
| Other keepers' keys go on the common lane | 19.7 | 0.64 | Dropped |
| Bare system calls, and `recvmsg` for one reply | 19.8 | 0.63 | Dropped. The profile had shown 1.3% in the C library's wrapper, which was the kernel's return. |

In a second run, the three that were kept took the queries over 200 µs at 16 M/s from 1.98% to 0.97, and the mean from 100 µs to 85. Flat out they made 17.4 M/s against 17.35.

## What failed

- **The first version lost 7%.** Direct links shared the limit of 128 sockets with lanes. The profile showed most reads falling back, and a limit of their own ended that. Lanes never close a socket, so the load and the warm-up had presumably used them up.
- **A lone keeper loses.** With `--cores 2` it made 2.7 M/s against 3.1 and 3.8, because the background thread can no longer make its system calls. So one that sends often to three servers or more uses its kept lane, and makes an entry of every value.
- **Tasks gain nothing, and no kind of lane could go.** A task's thread misses on every server, so its reads must cross threads to share requests. Only the partners of kept lanes went.
- Servers get about twice the requests, each half as large.

## When a server fails

The keeper's link rests, and its reads go to the other copies on the common lane. Once the routes change, seven servers are dealt to the seven keepers, so the number of requests stays as it was.

These are all the runs, at 9 M/s, while other work loaded the machine. **The goal of at most two bad seconds is not shown to hold.** [A later search](failure-at-peak.md) traced them.

| Fault | Bad seconds | |
|---|---|---|
| Killed | 1 of 9 | Its p99 was 302 µs. This was with gathering fixed at 44 µs. |
| Paused | 0 of 15 | The run before it, with no fault, had 10 bad seconds. |
| Paused | 14 of 14 | It was behind from its first second, before the fault, and had warmed up at half the usual rate. It fell 2.8 s behind after the fault, for a reason that was not traced. |
| Killed | 12 of 14 | This followed that run, and three of the twelve came before the fault. |
| Killed | 8 of 15 | The p99 was 135 µs before the fault, and 193 to 261 in ten of the eleven seconds after it. Repair may be the cause, or a deal that fell back on the row of partitions. Neither was checked. |
