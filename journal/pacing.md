# When the pool is slower than the writes

## The problem

In `dirty-storm`, no query finished for up to 53 ms at a time, and throughput under overload fell to 78–88%
of its peak. In `churn` on a small pool, the process was killed at its cap. In the main job near 10 M/s,
flushes took 3 s. These turned out to be one subject: who gets the outbox.

## A flush could starve

A barrier queued only while the outbox was under a third full, to leave the rest to eviction. When eviction
alone kept it fuller than that, the barrier stood still. Meanwhile each dirty object that changed size was
listed for it by key, outside the budget. The budget shrank to make way, 5 MB a second, until the list's
vector doubled from 12 to 24 MB and the kernel killed the process. The first guesses were malloc's arenas and
split huge pages. Printing `mallinfo2` at each change of the budget showed the doubling.

| Rule | Result |
|---|---|
| A flush queues only below a third | Starves |
| Shares of 55% for eviction and 35% for a flush | Ends, but its 2 MB queue delays eviction's saves by 10 ms, and the free room drains at the start of each flush |
| **70% and 20%, and anyone may queue below a third** | Chosen |

The pass now also drains the list as it goes, by no more than it scans, and movers wait if the list is long.
Draining all of it each turn could go on for ever. A bit that marks writes made after the flush began would
need no list, but a write that races with the start could keep the old mark through the pass, and look new to
the next flush.

## Room came back in bursts

Half-size `dirty-storm`, every access a write, single runs:

| Design | Longest stall | Rate under overload |
|---|---|---|
| Sweep ahead, and save whatever fits | 10–19 ms | 3.0 M/s |
| A block is started only when all of it may be saved | 11–12 ms | 3.1 M/s |
| That, and writes paced by the free room | 3 ms | 3.7 M/s |

The first sets aside many half-saved blocks, which all come free together. The second frees them evenly, but
runs with no room in hand, so any hiccup stops everyone. Fetches then also land in the reserve for read
misses, and must be copied again before they are written.

The third lets writes spend the free room no faster than over 4 ms. It needs no estimate of the pool's speed:
the room settles where the two rates agree, and in a hiccup it decays instead of ending. Waiters poll for the
next turn. Booking turns ahead would make a stall of its own, from prices set while room was short.

## The stalls that were left

At full size, throughput held at 98% of its peak, but no query finished for 12 to 31 ms at a time. The guesses
were a slow server, and TCP's congestion control. Timestamped samples showed neither: every core was at work.
What settled it was a line each millisecond with the free room, the blocks begun and freed, and the outbox.

**Sweeps starved each other.** During a flush, a hot dirty object is saved before it moves. That part of a sweep
had no admission of its own. When the outbox refused it, the sweep waited for a timer, and a new block took the
room. So 80 blocks were each part done, and none came free for 15 ms.

**The pacer had never paced a fetched object.** The same lines showed it on, with 144 kB free, and writes at
thirty times what that allows. It looked at an object through a read pin, to see whether it was freshly fetched,
and that pin cleared the mark. The write then also counted as a second use, so under overload every written
object was promoted. The gain in the table above must have come from the pacer's own delay.

Full size, every access a write, single runs on a busy Zen 5 machine:

| Design | Longest stall | Flat out | Write-backs an access |
|---|---|---|---|
| As it was | 10–19 ms | 4.7 M/s | 0.63 |
| Probation shrinks when room is short | 10–18 ms | 4.9 M/s | 0.63 |
| Instead, refused sweeps go before new blocks | 8–9 ms | 5.2 M/s | 0.63 |
| That, and the pacer stays on for 100 ms | 5–12 ms | 4.7 M/s | 0.65 |
| **That, and fetched objects are really paced** | 0.4–1 ms | 5.6 M/s | 0.57 |

A write to a fetched object now only runs up a debt, which the thread's next miss waits out. Waiting at the write
would have been simpler, but a prefetched object is local, and P5 says that it does not wait.

The shrinking probation was a cure for the wrong guess, that runs of hot segments in the main queue free nothing
for too long. It stayed for the main job's sake: switched every 150 ms at the edge, 17 M/s, late queries fell from
34% to 22%.

Four helpers at eviction, not two, gave `churn` 2 to 7% more, and `dirty-storm` 8 to 13% less.

## Who evicts

At 10 M/s eviction needs over half a core, and the background thread is busy sending. When only a thread that
had just sent a miss helped, and only at half the room, the flat-out p99 was 346 µs. With idle threads helping
from a quarter, it was 161 µs, and the rate 4% higher.

## A slow server

This has slipped, and nothing has been tried for it. With one server stopped half of the time, Zen 3 kept 90% and 99% of its
peak at 40% and 100% writes (0f6c316), and now keeps 84% and 72% (5db7962). At 100% writes the rate itself fell too, from 2.7 to
2.3 M/s. On Zen 5 at 40% writes it kept 95% just before fetched objects were really paced, and 82% after. Each is one run. So the
pacer is the first suspect: its horizon of 4 ms is about as long as that server's pauses.

## One measure of pressure

Helping and pacing had grown a threshold each: the outbox half or nearly full, 100 ms of memory that it had been, a flush 200 ms old, a count of helpers,
and two lists with their own limits. Now each kind of work reports how many eighths of its allowance are gone, and one table says who helps and
when writes are paced. The figure is worked out when a block is taken or freed, so a miss reads one line that seldom changes. The two lists are charged to the
budget, and share one limit.

Three heuristics were deleted with no loss that could be seen on a busy machine: the pacer's memory, evicting less while there is much to send, and a barrier
leaving its copying to helpers.

These were switched inside one flat-out run of the half-size main job, which aims to keep 9 MiB free:

| Change | Median free room | Median time to an answer |
|---|---|---|
| Busy threads help from a half, and several from three quarters | 2.0 MiB | 713 µs |
| They help from half as much pressure | 3.5 MiB | 697 µs |
| Instead, four times as many eviction steps in each background turn | 2.0 MiB | 902 µs |

Flat out, the room settles wherever enough help arrives, so a late threshold only gives away what was kept for hiccups. Busy threads now help from three eighths, with
no limit on their number, and writes are paced from a half.

A flush calls for help when it lags a schedule of 600 ms, not when it is merely old. The guess was that a flush which is ahead should also give way to
eviction, since the room dips while one runs. That was built (52e18fd) and switched from one flush to the next. The median room during a flush was 1.4 MiB without
and 1.7 with, answers took 0.87 and 0.82 ms, and flushes took 0.25 to 0.45 s either way. It was removed.
