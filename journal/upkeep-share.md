# What saving costs, and a thread's share of upkeep

Three things were wrong on the idle Zen 3: flushes passed their second, `all-writes` had become slower than in 0.6.0, and [a third of the late queries](late-queries.md) came with the flush.
A laboratory timed each stage of saving on every thread, and changed one rule at a time between runs of 3 s in one process. The host drifts by a tenth between such runs. Figures are from that machine unless they say otherwise.

## Where the time goes

In percent of one core, at 12 M/s, which saves 1.5 million objects a second. This is one run, before any change.

| | The event loop | Sealing | TCP | Eviction | The flush's pass | All |
|---|---|---|---|---|---|---|
| The background thread | 10 | 30 | 28 | 19 | 10 | 97 |
| Query threads | 0 | 1 | 1 | 25 | 0 | 27 |
| ns for each saved object | 65 | 200 | 190 | 290 | 65 | 810 |

So that thread was full, though on the faster machine it had a fifth to spare. Of TCP's time, two fifths are the kernel's copy. Eviction's profile is flat, and a quarter to a third of it is the main queue.

## A flush passed its second

Passes took 1.1 to 2.2 s in a slow spell, and the wait after them only 20 ms. Those 20 ms were the clue: they are the queue of unsent copies, which eviction had filled with its loan.
A pass has a fixed share of the outbox, so its rate is that share over the queue's delay. And no query thread helped it, because a helper tried eviction first, and that was never done.

Now the background thread sends all that is ready before it does anything else, and a helper takes a late flush before eviction.

## `all-writes` ran out of room

A helper took one step of eviction in a turn. A pipeline that runs flat out has turns of over 200 µs, so that was far too little, and tasks, with their short turns, never showed it.
Free room ran out, and 150,000 to 330,000 misses a second landed in the reserve for reads. Such an object cannot stay, however hot, and writing it takes the slow path. That explains both the extra misses and the p99 of 5 ms.

A thread now gives upkeep a share of its usual turn, and sends too once room is short.

## Each change

Each row adds to those above it. Two figures are two runs. The main job had the larger outbox in every row.

| | Main job flat out: M/s; longest flush, ms | `all-writes`: M/s; p99, ms | Its misses in the reserve, thousands a second |
|---|---|---|---|
| Before | 13.4, 13.7; 737, 978 | 4.8, 4.7; 4.5, 4.8 | 147, 239 |
| [The cipher](cipher.md#our-own-for-256-bit-vaes), in the client | 15.1, 13.7; 971, 900 | 4.3, 4.3; 6.8, 6.7 | 330, 324 |
| A share of the turn, and the flush first | 14.8, 13.5; 749, 779 | 5.6, 5.2; 2.6, 3.5 | 127, 226 |
| The background thread sends first | 13.5, 14.4; 782, 778 | 6.6; 0.8 | 17 |
| It also runs the loop between slices (left out) | 13.9, 14.6; 779, 770 | 5.9, 5.7; 1.3, 1.9 | 53, 103 |
| Batches of twice the size, for 5 MiB more of outbox | 15.1, 14.8; 715, 762 | Not run | |

The cipher alone made `all-writes` worse, in both runs, and we do not know why. Larger batches took the loop from 14 or 16% of a core to 8 or 9.
On the faster machine, the share alone gave 5.7 M/s against 5.0 to 5.5, and with sending 5.9 to 6.3.

These were drawn at random every 17 ms, in two runs of 16 s at about 10 M/s. *Late* and *mean* are as in [late-queries](late-queries.md#the-variants), with errors of 5, and 0.8 µs. Only their sum is clear of the noise.

| | Late | Mean, µs | |
|---|---|---|---|
| A helper does nothing after a turn that was half as long again as usual | −1, −11 | −0.5, −1.7 | Kept |
| Its steps have 16 objects, not 32 | −8, −8 | −1.5, −1.5 | Kept |
| A sweep asks to own each header, and its dirty bit, a step ahead | −2, −10 | −0.7, −1.4 | Kept |
| Helpers evict from a pressure two higher, by whole seconds | +26 | +4.8 | Left out. It had once given −11. |
| Idle helpers send from a pressure of 7, not 4. The p99 at 2 M/s, one run each: | `--value 2KiB` 170 → 163 | `mixed-sizes` 162 → 145 | Kept |
| Eviction loses its loan beside a late flush | `--value 2KiB` flat out flushed in 750 ms, against 682 | | Left out |

## What the flush costs a query

We had guessed that its late queries came from upkeep on query threads. But in a run where that took a tenth of one core, each of the flush's tenths of a second still had 12% of them, against 7%.
So each stage of a query was timed in and out of the flush, with all the changes above. In µs, on the faster machine at 15 M/s, in one run of 18 s:

| | Backlog | To the keeper | Gathering | Trip | Running | Back |
|---|---|---|---|---|---|---|
| In the flush | 2.2 | 8.9 | 11.0 | 31.5 | 6.8 | 6.3 |
| After it | 2.0 | 8.6 | 10.3 | 30.3 | 6.6 | 6.2 |

Two thirds of the 2.7 µs come from the servers: a read waits for a step of writing, and reads are gathered for longer for a busier server. The flush's tenths had no more late queries than the others there.
The same run on the idle machine met a crowded host, whose CPUs waited 40 to 190 s in each run. **So it is not shown that the flush's late queries are gone there.** Its trips were 0.7 to 4.4 µs longer in the flush.

| In the servers; late, and mean µs | The faster machine | The crowded host, three runs |
|---|---|---|
| A look for reads after 1 µs of writing, not 4 | −8; −0.8 | +6; +1.5 |
| Runs of 12 writes, not 32 | −1; +0.2 | +3; −0.1 |
| Receiving 17 KiB at a time, not 32 | −3; −0.4 | +2; −0.2 |
| No step within 4 µs of a held reply, not 1.5 | −5; −0.3 | −1; 0 |
| Batches of half the size, as they were | −1; −0.1 | +3; +1.6 |

None was kept. Even on that host the main job flushed within 790 ms flat out. One run of `all-writes`, which had fallen 2 s behind, took 1,055.

## The companions at 2 M/s

One run of 3 or 4 s each, on a calm host, with the cipher and only some of the other changes.

| | `--value 2KiB` | `mixed-sizes` | `write-bursts` | `all-writes` | `churn` |
|---|---|---|---|---|---|
| p99, µs | 157 to 185, in four | 145, 162 | 160 | 190 | **297** |

Before, on a host that was less calm, the first two had 479 and 267. `churn` makes only 3.2 M/s flat out. It moves an object for nearly every miss, probably because each resize leaves a hole in the main queue. That was not followed up.

## Priced, and not built

| Design | What it would save at 12 M/s | Why not |
|---|---|---|
| Forwarding the second copy | Half of sealing and TCP: 0.25 of a core, and about 0.7 of the eight in `all-writes` | A new protocol, and the work moves to servers whose writes already delay reads |
| More threads that send | Nothing | Any thread sends once room is short. In `all-writes`, query threads do over half of it. |
| Writing a missed object round the cache | Most of eviction | Its value must stay readable until it is saved, so it needs an entry anyway. [Saving it as its visit ends](one-hit-objects.md#where-a-one-hit-value-goes) lost 2%. |
| Admitting a third fewer objects | 0.04 of a core | [It costs traffic that shifts](denser-cache.md#what-was-not-kept). |

`all-writes` at 7.5 M/s would save 5 million objects a second. At the 800 ns that each now takes, that is half of the eight cores.

The laboratory, with the variants that lost, is [upkeep-share.patch](upkeep-share.patch). It applies to 764133d8, is racy, and must never ship.
