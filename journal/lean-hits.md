# Lean hits

## The problem

A hit took about 30% of the main job's time with tasks, and 20% with pipelines. A prototype's cost less than half as much. The plan was one lock, the gate entered once a turn,
one test for all rare cases, and prefetching in a rolling window. We hoped for a quarter more with tasks. **Pipelines gained about 4%, and tasks 3% at most.**

Figures are from a shared Zen 5 virtual machine whose other cores were compiling, where one program's rate varies by a quarter between runs. So variants took turns every 12 ms
within one run of the full job. That is good to 0.4% in a calm spell, and to 1% otherwise. Changes that no switch could select were judged by profiles, and by a loop over objects in the CPU's cache.

## The floor

| Measured on this machine | ns |
|---|---|
| A line that another core has written | 125 to 365, by the pair of cores |
| A line from DRAM: alone; with a TLB miss; each of 64 at once | 158; 334; 18 |
| Each of 64 objects of five lines | 24 to 30 |
| A locked instruction on a line that the core has | 6 |

A hit needs a bucket and an object. Where neither is in the cache, that is 45 ns however well they overlap, and two or three locked instructions add 15. A batch of 16 also waits three times for
about 170 ns: for its buckets' page walks, their lines, and its objects' page walks. That is 31 ns a key. A prefetch does not retire until its page walk has ended, so other work cannot hide it.

## What each change gains

| Change | Gain |
|---|---|
| The usual lock, unlock and record of a pin are inline, with one test for all that is rare (`heap/hit.hpp`, `PinTable`). A keeper counts once a turn, and has a loop of its own for hits. | A keeper's hits fell from 16.7% of the profile to 13.2%, or from about 68 ns to 54, together with the next row |
| An object's lines are loaded in eight equal steps. GCC 12 had turned the clamps of the "branch-free" form into five branches on the length. | Not timed alone |
| A batch loads a contended key shortly before its visit, where it had not loaded it at all | Tasks +2.1% |
| Those keys come last | +0.9% more |
| One visit ahead for them, in place of two | +0.6%. Four ahead lost 1.3%. |
| Other keys load five visits ahead, in place of seven | Four gave +0.7%, and all at once −0.7% |
| A task's first wait for a guard is 8 pauses, in place of 24 | +0.7% |
| A keeper loads six objects ahead, in place of 64 at once | −0.9 ± 1.1% here. It is kept for Zen 4, where an earlier trial gained 5%. |

Zen 4 drops a third of 320 prefetches that come in a row. This Zen 5 dropped none.

All together, against the commit before them, in three alternating runs of 2 s:

| Flat out, M/s | Before | After |
|---|---|---|
| Pipelines | 17.7, 18.2, 18.4 | 19.9, 18.9, 18.0 |
| Tasks | 15.8, 14.6, 16.0 | 16.0, 15.4, 15.0 |

So the tasks' gain is lost in the noise between runs. On an idle Zen 3 machine, whose host was slowing down, neither gain showed.

One thread, with 1,024 objects in its cache. Each figure is the median of seven alternating runs. The last three rows have 40% writes, of values of about 256 B.

| ns for each key | Before | After |
|---|---|---|
| `get`; `get_many` | 30; 39 | 31; 38 |
| `update`; `update_many` | 102; 103 | 91; 93 |
| A `Ptr`'s `read`; its `write` | 32; 94 | 32; 78 |
| `find` or `find_for_write` | 77 | 72 |
| The same in `for_each_ready` | 89 | 76 |
| A pipeline's visit, from its start to its end | 119 | 99 |

## What gained nothing

| Tried | Result |
|---|---|
| One lock: a keeper's read takes the writer's bit, and has no place in the pin table | −0.1 ± 0.9%. A read visitor that blocked would then hold up a flush, so it was not kept. |
| A keeper prefetches all of a turn's buckets in one tight loop | +0.5 ± 0.3%, and no fewer late queries at 14 M/s |
| It starts to load its hits before it starts its misses | +0.1 ± 0.3% |
| A batch does the first of those two; it prepares its misses after its hits | +0.1%; +0.3% |
| Contended keys are treated like any other | −0.9% |
| The counted read inside the biased read's function | A `Ptr`'s read seemed 5% slower |
| Tasks gather for the longest time as soon as their thread has been busy for 50 or 200 µs, so as to work off a stall's backlog | Of queries at 12 M/s, 7.3 and 7.8% took over 150 µs in the median turn, against 7.8% |
| Tasks gather for at most 30 µs | 5.9% in the median turn, but 66% in the worst tenth, against 21% |
| Tasks poll twice as often between spawns; or never between resumed tasks | 7.8%; 8.0% |

These were a few lines each, behind the switch, and were not committed.

Entering the gate once a turn was not built. Entering and leaving are about 20 plain instructions, and only writes do it, so it could save 1 ns an access at most. And a read visitor that blocked would keep
a close or a handover waiting.

## Wrong guesses

- **That the locks were the cost.** A profile shows the stalls at locked instructions, because those wait for earlier stores and page walks. Take one away, and the next one waits.
- **That contended keys cost tasks 100 ns an access.** They do make three or four trips in a row. But the checker's own line must still come after the lock, and overlapping the others gave 3%.
- **That tasks react too slowly to a backlog.** A first run showed a fifth as many late queries with the quick reaction. One stall had fallen on the other variant. At a load that matters, gathering is at its longest already.

## Pipelines against tasks

Pipelines were to be rebuilt on tasks unless they were 20% faster. Each pair of runs here is flat out, in one process.

| M/s | Pipelines | Tasks | Ratio |
|---|---|---|---|
| This machine, with the keeper's order and these changes | 19.9, 18.9, 18.0 | 16.0, 15.4, 15.0 | 1.24, 1.23, 1.20 |
| The same with the keepers' own fetches, on a busier host | 15.7, 20.0, 19.7 | 13.2, 13.0, 15.0 | 1.19, 1.53, 1.32 |
| An idle Zen 3 machine, before the keepers' own fetches | 13.9, 12.4, 10.9 | 12.8, 11.0, 9.5 | 1.09, 1.13, 1.15 |

So they pass on Zen 5, and had not passed on Zen 3 before keepers made their own fetches, which tasks do not use. They stay as they are.

Tasks miss their target of 1.25 times release 0.6.0. A guard hands out a pointer, so a popular object must come to the caller's core. A task's miss also crosses between cores three times, and
its object is installed and evicted even if it is only read. Those are what is left.
