# A key's order is kept at its keeper

One pipeline's visits of a key take effect in the order of their starts. Release 0.6.0 kept that promise at the sender: an update waited until the key's
previous visit had been to its keeper and back. The main job's hottest key takes 5% of all accesses, so queries queued behind it, and pipelines fell from a
tenth above tasks to a quarter below. Switching the parts off in turn put three quarters of that loss on the waiting, and a quarter on the table, which copied each key.

## The rule

Each visit names its key's previous visit on the same ring. The keeper runs it once that one's receipt, which is in its own cache, says that it was made.
So a hot key's 25 visits travel together. The invariants are at the top of `src/runtime/pipeline/dispatcher.hpp`.

| When | The order holds because |
|---|---|
| The earlier visit misses, or waits for a guard | The keeper puts the later ones off. |
| It is taken back, returned or expired | The sender takes back all behind it, before it reuses the receipt. They wait in line, and follow it when it is sent again. |
| The key has a new keeper, or the earlier call is a task, a put or another pipeline's | The visit waits in line until it is the first. That was 1 or 2 visits in 10,000. |

| Design | Gain flat out | |
|---|---|---|
| Wait at the sender | | Replaced in "Let a key's keeper keep the order of its visits" |
| Chains by slot of a small hash table, with the old lines as a second, slow path | +53%, without that path | Not finished. A local key would wait behind a remote one of its slot, and the two paths would have to hand over to each other. |
| One line for each key, linked through the visits themselves | About +55% | Kept. It allocates nothing and copies no key, and serves loops too. On an idle machine, pipelines made 13.9, 14.2 and 13.1 M/s, against 8.4 to 9.1 for 0.6.0, which did not run in turn with it. |
| No order at all | +3.1% on that | The price of the promise. It took 1.5 µs off a mean of 80 at 13 M/s. |

A table with no unpredictable branch could win at most half of that 3.1%, and was not built. Reads of one key now form a chain too, and no longer run side by side.

## The order of a poll

These were switched at random every 8 ms within a run, on a busy Zen 5 with seven query threads. The standard errors are 0.3 to 0.7% and 0.5 to 0.9 µs.
The last column is the mean query, of 80 to 120 µs, at 12 to 15 M/s. A row's figures are separate runs.

| Change | Flat out, % | Mean, µs | |
|---|---|---|---|
| Finishing batches after the turn, and not before it | +4.0 | | Kept. A new batch used to wait out a turn. With one thread it gained nothing. |
| Loading the rings again at the turn's start | +1.1 | −4.0 | Kept |
| No longer loading them at its end | −0.8 | +2.9 | Dropped |
| Sending before collecting | +1.3, +0.1, +1.0 | 0, −0.4 | Kept |
| A look at the roster every 32 µs, in place of 16 | +0.4, +0.3 | −0.3, −2.7 | Kept |
| A keeper is late after 75 or 60 µs, in place of 120 | −0.9, −1.5 | −0.2 | Dropped. No fewer queries were late. |
| Hashing a whole batch before it enters the lines | +0.6 | +0.3 | Dropped |
| Loading the outcomes earlier | 0 | +0.6 | Dropped |
| Half turns, with sending and finishing between them | −0.7 | +5.8 | Dropped |
| The same, collecting in both halves | −3.9 | +15.4 | Dropped |
| One `serve`, after the exchange | −3.3 | +8.6 | Dropped |

We had guessed that a query would wait less if each step came round more often. It waits more. A polling thread's turn lasts its fixed cost divided by its spare share,
and each look at a ring adds to that cost. We had also guessed that take-backs made the tail. But only 0.2 to 2 visits in 1,000 are taken back, and at 13 M/s
a thread spent 0.5% of its time in turns of over 120 µs, against 5% in those of 50 to 120. Those are too short to go round.

Outcomes that found their queue full used to be left to the receipts, which a pipeline reads for its own visits every 5 ms. With two cores and half of all accesses missing,
that met 8 visits in 10,000, and the p99.9 was 9.6 ms. They then waited for room, and [now always have it](turns.md).

## What the sender costs

In ns of eight cores for each access, from one profile at 16.7 M/s: entering the lines 12, choosing keepers 5, writing the rings 17, and hearing outcomes with leaving the lines 18.
That is 52 of 480. Batches are reused and allocate nothing, and filling them is part of the 13 ns that the benchmark takes to draw a query. So no flatter form of a batch was built.

## Tests

Four faults were planted. Ignoring the turn, and sending a visit to another ring than its predecessor's, each failed three of `KeyOrderTest`'s cases and nearly every seed of
`farheap-program-sim --mix key-order`. Leaving followers on the ring was missed by both, until one case reused the receipt at once. Ignoring the turn for a read on its reply
was missed, until `AReadOnItsReplyDoesNotOvertakeAnUpdate` forced it.

## Two cores

With `--cores 2` there is one query thread, and it keeps every key. Pipelines made 3.3 M/s flat out there, and tasks 3.0. **At 2 M/s the budget is still missed:**
two runs of 5 s on the busy machine had a median of about 100 µs, and a p99 of 237 and 4,656. Two query threads, at half the size, had a median of 80, and a p99 of 233 and 219.
The lone thread spent 7 to 12% of its time in turns of over 50 µs. Most of those were in the step that sends reads and takes replies, and not in the rings.
