# Saving round partitions

## The problem

With a query thread on every core, the background thread's flush preempted one of them 1,500 times a second, for 134 µs each.
Marking and copying out cost about 48 ns an access of the main job, or 385 ns a write-back, against a goal of 200. A third of that was cache misses on the dirty
bitmap. And the window of unsaved bytes, an eightieth of the budget, held about 11 ms of writes at 14 M/s.

## Finding a partition's dirty objects

| Option | Why not |
|---|---|
| A list of entries for each partition | It breaks when objects move, and costs a pointer for each |
| No bitmap: walk each dirty segment | Scattered writes in a large budget would cost 900 headers each |
| Each keeper scans for its own segments as it goes | A segment can change hands meanwhile, so correctness would rest on who keeps what |
| **Deal the dirty cards of 64 KiB out when the pass starts** | Chosen |

Only the last was built. A card counts the passes that await it, so "must this moving object be saved first" is one load. The bitmap's one lock went.

## Pace

A keeper saves 16 objects when its part falls behind a line that ends at 680 ms, and up to 80 if it is far behind. A small pass takes a slice at least every 120 µs.
At first a keeper went at full speed after a lull of 15 µs. That was a wrong guess: `churn` at 1 M/s then flushed in 120 to 400 ms instead of 450 to 575, and its p99 rose from
176–269 µs to 882–2,122, in three pairs of runs. The burst is the likely cause. So a keeper with queries may now get only 5 ms ahead. That cure has not been timed.

The barrier stayed a task, because containers' `before_flush` hooks may wait. While it is relieved it takes only large blocks, objects that were busy or have been resized,
held erasures, and parts that no keeper has seen for 1 ms or that are 100 ms late. Its caller sleeps on a condition variable, and looks every 100 ms.

## The window

A window three times as large would cost every program 2.5% of its cache, and one that simply overdrew would eat the reserve for read misses during an outage.
So eviction and a barrier that is due each borrow up to a sixty-fourth of the budget, and only from room that is free.

## What each change gained

In ns an access of the main job flat out, from one profile each on a busy Zen 5. Differences under about 2 are noise.

| Change | Before | After |
|---|---|---|
| A write guard keeps its old value and marks the change in one call, with a plain function pointer (tasks; without the `memcpy`) | 15 | 10 |
| The pipeline loads a write's word of the bitmap with its object (`mark_dirty`) | 13.8 | 5.7 |
| The pass by cards, with the outbox's prefetches and coarser counts (`Outbox::save` and `append`, `CoreSpace::save`, the walk) | 24 | 19 |

The last row also has the effect of giving each partition its own log, which came at the same time.

## What failed

- The guess was that the bitmap's lines would stay in their keeper's cache. They do not: a partition has 500 KB of them, touched at random. `mark_dirty` got dearer, from 8.2 to 13.8, until the prefetch.
- Locking up to eight lanes at once, so that no atomic instruction came between two copies, left their cost at 14.0. The stall moved to a
  16-byte load of two 8-byte stores, where the compiler builds the record on the stack. That waits for earlier stores just as an atomic does.
  Both that trial and a second path that keeps the record in registers are in the history ("Copy several objects out…" and "Extend a run…"). The second was not timed, and the two were not tried together.
- `churn` flat out did not move: 3.5, 4.0 and 4.3 M/s, against 4.4, 3.8 and 4.2. `all-writes` makes about 6 M/s under `perf`. Both profiles are flat.
- "Dirty" is still recorded in six places. Three of them are only read by a usual write, and had too few samples to be worth their subtle orderings.
- Erasures of objects that never left the process are still sent. Knowing that needs a bit in the entry's state word, which is full.
