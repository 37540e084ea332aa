# Partitions, and visits that travel

## The problem

The main job had held 7 M accesses a second for three releases, and made 12 flat out. A throwaway prototype made 26 to 28 on the same machines. Each of its cores owned an eighth of
the keys, ran their callbacks, and had its own sockets, log and eviction. It had no guards, tasks, failure handling or real server. The aim was 14 M/s held, which takes about 24 flat out.

**The aim is missed.** Pipelines make 13 M/s flat out, and hold less than tasks do. So the main job went on using tasks, until [the keeper kept a key's order](key-order.md). [performance.md](../docs/performance.md#the-main-job) has the figures.

## A second core, or each part in place

A second core would have had to learn again all that 2,600 tests ask of guards, exits, full pools and outages, before it could run anything. So each part was replaced in place:
[reads](kept-lanes.md), [memory](partitioned-memory.md), [saving](partitioned-saving.md) and [streams](stream-roles.md). One rule let them change apart: who keeps a partition decides only speed.
It also gives the way round a stalled thread, with no protocol for guests.

The price is that a miss still claims a slot, becomes an entry and is evicted, and a write still goes through the outbox and TLS. In the prototype, 85% of fetched objects never left the reply.

| ns of a core for each access, by profiles of a busy Zen 5 | Planned | Got, roughly |
|---|---|---|
| Visits, the generator and the checker | 180 | 200 |
| Reads | 80 | 105 |
| Room and eviction | 30 | 55 |
| Saving | 22 | 33 |
| Streams | 38 | 40 |

On that machine, within the same ten minutes, the prototype made 29.8 M/s with its bypass on, and pipelines 16.3.

## Carrying visits

Handing a cache line to another core took 50 ns between some pairs of virtual CPUs, and 230 ns between most. The pairs changed from one second to the next.

| Design | Flat out | |
|---|---|---|
| Each visit's state and outcome in the line that carried it | 13.5 M/s | Committed in "Add pipelines", and replaced in ab80a5a8. The sender's polling took lines from a keeper that was working on them. |
| Lines that one side writes, and receipts that stay with the keeper | 16.3 M/s | Kept. These are single runs, and other parts changed between them. |

The prototype claims a whole line when it collects it. Here each visit is claimed as it runs, or a visitor that blocks would hold up all that its thread had collected.
A visit that must wait goes to a task, which makes the ordinary call. So timeouts, errors and fairness are written once.

A visitor is kept out of the library by clearing the thread's running caller, which sends every call down a path that it already had. A hit pays nothing for it.

## Each change

Runs of a second differed by 20%, and showed nothing. So switches were flipped every few milliseconds within one run. The first four are from one run on the busy machine, and the rest
from three runs on an idle one without AVX-512, with all seven switched at random. "Late" is the share of queries over 200 µs at 9 M/s on eight threads, which was 7 to 24%.

| Change | Flat out | Late | |
|---|---|---|---|
| Touching every hit's first line before any runs | +4.5% | | Kept. Prefetches stalled, probably for page walks that locked instructions kept apart. |
| That, and loading all of their lines too | +6% | | Kept |
| The claim as the hazard pointer's fence | +4% | | Kept |
| Loading the dirty map's word for every write | −3.5% | | Dropped |
| Running each visit on the thread that asked | −10% | +5.5 to 9 points | So travelling gains a tenth. It gained the prototype a quarter or more. |
| A keeper is late after 160 µs, in place of 80 | +1 to 4% | 0 to −2 | 120 was chosen. |
| A socket for each keeper, in place of one for each server | −6% | +7 to 10 | Dropped |
| Gathering reads for 24 µs, in place of 40 | −6% | +1 to 3 | Raised to 48, which was not timed by itself |
| Sending reads after 16 µs of idleness, in place of 4 | 0 | −1 to +3 | Dropped |
| Saving and sending wait up to 100 µs for a turn with no visits | +1 to 2% | −1 to −3 | Kept |
| Starting two queries in a turn, in place of four | −9% | +3 to 6 | Raised to eight, which showed no gain flat out |

## Where the limit may be

- **Eight threads make no more than seven.** So something other than the sum of the cores' time limits it. Unchecked candidates: the keeper of the hottest keys, which gets about a quarter
  more visits than the average and as many arrivals; the four servers that take all reads; and the limit of 32 queries on a thread, at about 250 µs each.
- **Tasks seem to have lost slack.** In a slow spell of the host they had 46 and 34 bad seconds at 7 M/s, and 0.4.0 had 3 in the run between those. The cause is not known.
  Query threads now evict and flush even when the background thread has a core, and a keeper that is slow for 60 µs draws others to its lane.
- A query waits for a turn at each of its steps: out to the keeper, the reply, and back. A receive or a slice of sending takes 10 to 30 µs, and that is the 20 µs by which its median passes a task's.
- On the busy machine, 3% of visits were taken back from keepers that seemed late.
- Untried: running a visit on the reply with no entry; write-backs riding with the reads; fewer arrivals for a busy keeper; and pins with no table for visits.

## A second look

Much of that list was then tried: [upkeep and the keepers' shares](upkeep.md), [visits on the reply](one-hit-objects.md), [eight servers for reads](read-requests.md) and [the path of a write](write-path.md).
Before those, the profile was flat: the kernel 15%, hits 17, carrying visits 13, the benchmark 12, fetches 9, the reader 7, ciphers and checksums 6, eviction 6 and saving 4.
The prototype spent about 120 ns on the hits, the carrying and the benchmark, where we spent 235. A load that missed the L2 cache took 120 to 180 ns, but prefetches overlapped to 4 ns each, with or without locked instructions between them.

These were switched at random within three runs on the busy Zen 5, with eight threads.

| Change | Flat out | |
|---|---|---|
| The checker prefetches its counter for writing | +1 to 3% | Kept for writes, as tasks already did. It is the benchmark's gain, and not the library's. |
| The visitor's hint comes with the object's loads, and not at collection | +2 to 4% | Kept |
| Loading eight objects at a time, six ahead | −6 to +1% | Dropped |
| Loading buckets in a loop of their own | 0 to +3% | Dropped |
| One `serve` in a turn, in place of two | −1 to 0% | Dropped |
| No yield when idle | −2 to +1% | Dropped |
| 64 queries in progress on a thread, in place of 32 | +10 to 15% | Not taken. It changes only the benchmark's closed loop, and did nothing for the tail at 11 M/s. It shows that a turn's fixed costs matter. |

A build with link-time optimization and `-march=x86-64-v3` did not end in 15 minutes on 32 cores. The guess is that `[[gnu::flatten]]` then reaches across files.

## The order of a turn

A query waits for a turn at each step, so six changes to a turn's order were switched at random every 8 ms. This was the half-size job on the busy Zen 5, in one run of 8 s flat out and one at 12 M/s.
Flat out it made 17.7 M/s, and a difference has a standard error of 0.5%. At 12 M/s, 9.6% of queries took over 150 µs, and a difference has a standard error of 0.9 points.

| Change | Flat out | Over 150 µs, points |
|---|---|---|
| Sending one's own visits before collecting others' | +0.3% | 0.0 |
| Collecting visits again after the receive | −1.7% | +1.4 |
| No upkeep in a turn that had replies, for up to two turns in a row | +1.4% | −0.5 |
| Loading the hits before starting the fetches | −0.3% | +2.0 |
| Taking the outcomes' lines before the hits run | −0.6% | 0.0 |
| Sending outcomes after every 64 hits | +1.1% | −0.2 |

None was kept, since none shortened the tail beyond the noise. The two gains of about 1% were not repeated, and the one that puts upkeep off was not tried with `all-writes`.
We had guessed that a second collection would shorten a visit's wait. It added 5 µs to the mean query, counting none as over 300.
