# One way to flush, and its pace

## Eight calls

`Barrier` had a public call for each caller: the program, a count, a count under a guard, another heap's free, an exit, a close, a full pool and a flush that had timed out. Each put the same steps together anew:
attachments, the pass, the objects that it left, and the wait.

A `Flush` now says what is wanted, and `flush` or `start` does it. Each step is written once. The callers' own rules, such as how long credit waits for a barrier, moved to the heap.

One container's pass still runs on the barrier's task, though a pass beside it could have replaced that path. Only one pass runs at a time, and a program's task that is never resumed would hold all later ones up.

## When a flush is paced

It was paced only beside threads that were busy enough to take turns, and only after 20 ms at full speed. The burst was there to see whether eviction went on, and to keep [modest flushes](bugs/modest-flush-takes-the-whole-schedule.md) fast.

| Sign that the program is waiting for the pool | |
|---|---|
| Eviction worked in the last millisecond | At 2 M/s it rests for about that long between segments |
| In the last 10 ms | It goes on after a lone writer has stopped to flush, so that flush would be slowed |
| The time since the last flush, as the time allowed | A small flush each second would take most of a second |
| **An object was fetched or made in the last millisecond** | Chosen. It needs no burst, since the first thousand objects go at once anyway. |

Only the last was built. A paced flush saves a million objects or 330 MB a second, and more if it would otherwise pass 680 ms. A close, a handover and an exit are not paced, unless keepers fill every core.

Variants took turns each second, four times each, on a shared Zen 5. Each cell is the p99 in µs, and the longest flush in ms.

| | Plain threads at 2 M/s | Pipelines at 12 M/s | Those pipelines' upkeep, % of a core |
|---|---|---|---|
| Not paced | 94; 117 | 197; 428 | 12 |
| **Paced** | 88; 200 | 268; 650 | 6 |
| Two thirds as fast, and up to 800 ms | 89; 285 | 216; 821 | 0 |
| That, and giving way to eviction until it is late | 93; 805 | 2,820; 819 | 0 |

The gain for plain threads is 6%, in one run. An earlier trial of the same rule found 4 to 26%, in six runs of six. At 12 M/s the host's stalls decided the p99, and the run shows only that a paced flush takes less from the query threads.
The longer schedule takes nothing from them, but leaves too little of the second for a stall. Giving way made small flushes slow for no gain.

Pacing by bytes at first did nothing: `--value 2KiB` flushed in 305 to 331 ms at any pace. The task also followed the keepers' rule of a slice every 120 µs for each partition, and eight of those outran it.

## Flat out, a flush passed its second

On a slower idle machine, the main job's longest flushes took 965, 1,041 and 1,075 ms. From reading the code, we blamed the keepers' fixed slices. But the main job leaves the background thread a core, so those never ran.
[upkeep-share](upkeep-share.md#a-flush-passed-its-second) has the cause and the cure.
