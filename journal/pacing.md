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

That is not the end of it. At full size on a slower machine, throughput held at 98% of its peak, but all
threads still stalled for 12 to 31 ms. Why is not known.

## Who evicts

At 10 M/s eviction needs over half a core, and the background thread is busy sending. When only a thread that
had just sent a miss helped, and only at half the room, the flat-out p99 was 346 µs. With idle threads helping
from a quarter, it was 161 µs, and the rate 4% higher.
