# What a keeper's turn costs

## The problem

On an idle Zen 3 machine, the main job's p99 at 12 M/s was 226 to 286 µs, against a budget of 200. [late-queries](late-queries.md) proposed that a thread catch up after a stall in a better order.
**No other order of a turn helped. Fewer cycles did, and so did sharing a burst of new queries among the threads.**

A polling thread's turn lasts its fixed cost divided by its spare share, and a query waits for about two and a half turns. So 0.2 µs off each turn takes about 1 µs off the mean query.

## Carrying visits in flat loops

A profile had 105 of an access's 467 ns in carrying its visit. Of those, 9 were loads of a ring's own cursors, which should never miss. They lay right behind the slots,
so we suspect that the other core's prefetcher took them. Much of the rest was loops over each ring's four or five visits, whose ends cannot be predicted.

| Before | Now |
|---|---|
| Lines of three visits, each with a header, and a queue for each keeper | Slots of 32 bytes with a lap bit, written in one loop over all of a turn's visits |
| The keeper hashed each key again, and claimed a long one to do so | The hash travels |
| Each side read the other's cursor once a lap | An outcome proves that its visit's slot is free. A visit is sent only if its outcome will have a slot, so none ever waits for room. |
| A branch on whether the key has another visit in line | A place stands in for its missing neighbour |

A ring takes 20 KiB in place of 15. These went in together, and were not timed apart. With the cheaper generator below, in turn with the commit before:

| | Before | After |
|---|---|---|
| Idle Zen 3, p99 at 12 M/s for 4 s, µs | 286, 226, 252 | 223, 213, 216 |
| The same, flat out, M/s | 17.2, 17.1, 15.6 | 16.3, 16.2, 17.9 |
| Busy Zen 5, flat out | 19.6, 17.9 | 21.3, 17.6 |

So no gain shows flat out, where turns are long and their fixed cost matters little.

## Each other change

These were switched at random within runs, by the laboratory of [late-queries](late-queries.md). *Late* is 100 times the logarithm of the ratio of queries over 200 µs, and *mean* is in µs.
Standard errors are 3 and 0.4. Zen 3 is the idle machine at 9.6 to 12.4 M/s, in three runs of 22 s. Zen 5 is a busy one, in one run.
The code of those that lost is in "Try other orders and prefetches in a turn", and went in "Remove the trials of a turn".

| Change | Machine | Late | Mean | |
|---|---|---|---|---|
| An outcome's line is taken as its visit ends, and not just before all are written | Zen 5 | −2 | −0.5 | Kept |
| A keeper's keys lie in half of the index | Zen 3; Zen 5 | −3; −1 | −0.9; +0.1 | Kept. It costs nothing. |
| A short value's CRC goes in three streams | Zen 5 | | | Kept. By itself it takes 21 to 25 ns, in place of 27. |
| A parked visit's receipt is loaded with its reply | | | | Kept. The profile showed 2 ns an access in `flat`. Not timed. |
| After a gap of 26 or 38 µs, replies come before the hits | Zen 3 | +9, +6 | +1.6, +1.0 | The hits were looked up twice. |
| A turn runs at most 32 hits at a time | Zen 5 | +114 | +25 | A backlog then never drains. |
| Batches finish in mid-turn: always; in long turns | Zen 3 | +5; +4 | +0.1; +0.2 | |
| No upkeep in a long turn | Zen 3 | −3 | −0.5 | Within the noise |
| Outcomes go once a turn; after each 64 hits | Zen 3 | +1; +4 | +0.4; +0.5 | |
| Collecting between choosing keepers and sending | Zen 3 | +4 | +0.6 | |
| Only six of seven threads keep keys; five | Zen 3 | +46; +88 | +12; +20 | This includes the moves between them, every 84 ms or more. |
| The keepers' weights stand still | Zen 5 | −2 | −0.3 | So their changes cost little. |
| Choosing keepers as a batch starts | Zen 5 | −1 | +0.3 | |
| Hashing a whole batch first | Zen 3 | −1 | −0.1 | |
| Objects load 3, 12 or 24 ahead, in place of 6 | Zen 3 | +1, +11, +12 | −0.5, +2.1, +2.1 | Zen 5 gains 0.8 µs with 12. |
| They are loaded for reading | Zen 3 | +7 | +1.3 | |
| The visitor's hints go between the objects' first lines | Zen 3 | +5 | +1.2 | |
| No first lines ahead; no dirty map's word | Zen 5; Zen 3 | +11; +2 | +2.3; +0.7 | |

The keeper of the hottest keys was not relieved. In most runs no keeper ended more than a quarter of the late queries, and the worst one changed from run to run.
Link-time optimization was not tried again: see [its bug](bugs/lto-link-never-ends.md).

## The benchmark's own gains

These are not the library's. The keys, values, arrivals and checks are the same, and latency still runs from the intended start.

| Change | Gain |
|---|---|
| The generator picks a band with no branch and seldom calls `pow`, and the checker prefetches with no branch | About 4 ns an access, by the profile |
| A thread takes the arrivals' line as a query ends | Late −4, mean −0.6 |
| A thread starts three queries between polls, and one more for each 25 µs that the oldest has waited, in place of eight | **Late −15**, mean +0.2. Two gave the same. One, on Zen 5, lost 14 µs. |
| That wait is 12 µs | Late +2, mean −0.7 |

Presumably the first thread to come back from a stall took eight queries, and its keys' visits waited behind them.

## Where it stands

On the idle machine, with that day's changes to reads and saving too, for 7 s a rate. The index's halves and the last gains of the arrivals came later.

| | Three runs |
|---|---|
| p99 at 12 M/s, µs (bad seconds) | 174 (0), 421 (1), 181 (0) |
| At 14 M/s | 775 (3), 419 (6), 3,427 (7) |
| Flat out, M/s | 16.9, 17.2, 17.2 |
| `flat@max` | 10.4, 9.3, 10.1 |

## Wrong guesses

- That after a stall the oldest work should go first. Every order that added a step lost more than it gained.
- That threads which only send would finish their batches sooner. The keepers that are left have longer turns, and those matter more.
- That code with no branches would halve the sender's cost. The profile shows it waiting for loads, which probably miss the first cache after each system call.
- That the host had turned speculative store bypass off, which would have explained that. A probe showed that it is on.

## The account, and the roofline

In ns of a query thread for each access, flat out on the busy Zen 5, from one profile each. The host was slower during the second, which made 16.7 M/s against 17.9.
So it is scaled by 0.92, which makes the first three rows add up as before. The floors are estimates from [lean-hits](lean-hits.md) and the bare system calls.

| | Before | After | Floor | What sets the floor |
|---|---|---|---|---|
| Kernel | 70 | 68 | 35 | A bare send and receive take 3 to 4 µs, for about 100 accesses |
| Cipher and checksum | 15 | 17 | 10 | 50 bytes an access |
| Starting and ending fetches | 43 | 43 | 20 | A fifth miss, each with four locked instructions and a copy |
| A batch in and out, with its keys' lines | 20 | 17 | 8 | A hash and a table's line |
| Writing visits | 25 | 24 | 6 | Half a line to another core, overlapped |
| Collecting them, and writing outcomes | 32 | 18 | 10 | Three quarters of a line, and the bucket's page walk |
| Hearing outcomes | 17 | 17 | 6 | A quarter of a line |
| Finding and loading the object | 26 | 27 | 20 | A page walk, which a prefetch must wait for |
| Pins, the old value and the dirty mark | 48 | 52 | 25 | Two or three locked instructions of 6 ns, and five lines |
| The benchmark's generator and checker | 63 | 59 | 45 | 256 bytes checked, and the page walk to a key's counter |
| Clock, roster, upkeep and the rest | 31 | 44 | 10 | Upkeep varied from 11 to 21 with the background thread's backlog |
| **All** | **391** | **386** | **195** | |

Carrying fell from 94 ns to 76, and part of that came back as waits at the next locked instruction. The floor is 36 M/s on this machine, and about 29 on the idle one.
No single row is over a fifth of the whole, or has more than 35 ns to give.
