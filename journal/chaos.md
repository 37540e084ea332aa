# Checking the promises from outside

## The problem

A test written from the implementation shares its blind spots. So `farheap-chaos` and the fault tests
were written from the promises and the public headers, before the library first ran. They break the
system only from outside: signals, network rules, etcd's files, and `/proc` for corruption.

## How the check works

**One order, no clocks.** All owners of a heap map one file. A call takes a slot with an atomic add
before it starts, and another after it returns. `kill -9` can leave a slot empty, but cannot lose an
event. The slot's position is the only time that safety checks use, so a paused owner and its
successor are ordered exactly.

**Values name their writes.** A value's bytes follow from its key and the position at which its write
began. One read therefore says which write it saw, or that nobody wrote those bytes.

**Each key is a register.** A version is known to be overwritten once a call that began after it took
effect has ended with another value. A read that begins later must not see it. A save (a flush, an
`evict()`, or `is_local()` returning false) that begins later puts it out of a restart's reach too.
At a restart, all other versions are candidates, and the first read picks one for good. That last
rule catches an attach that does not level the copies.

**Other containers are made to look like registers.** A queue or list holds a chain whose elements
name their predecessors, and its value is the last one. A dataframe's rows hold steps that add up to
the last append's token only if every row counts once. A sorted sequence's elements never change, and their
order spells the token. So one model of about 170 lines judges every kind of container.

**A write may end in doubt.** A batch that throws does not say how far it got, and a sort may throw
from its last flush. Such a version stays a candidate until a read settles it. Treating these as
failed, as other writes are, would accuse a correct store.

| Option | Why not |
|---|---|
| A search for a linearization | Exponential in the overlap, and it has no notion of "saved". With unique values the rule above is one pass. |
| A log for each process, merged by time | Buffers die with the process, and the order would rest on clocks. |
| A model inside the client | It dies in the crashes that it is meant to judge. |
| Asking the pool who held a lost key | That trusts the thing under test. Instead an episode wipes one server at most, so any `DataLost` is wrong. `--lose-two` is the exception, and is judged for each heap. |

These were weighed, not built. The model is itself tested on 1,000 random histories of a correct
store, of which it must accuse none.

## Does it catch bugs?

Three wrong rules can be linked in place of the real ones (`tests/planted/`). Each row is four runs of
8 s on three servers, and counts runs that reported a wrong answer.

| Planted bug | First workload | Now | Wrong answers a run, now |
|---|---|---|---|
| Saved after one acknowledgement | 2 of 4 | 4 of 4 | 50 to 1,003 |
| A read from an incomplete member | 4 of 4 | 4 of 4 | 17 to 4,223 |
| An attach with no levelling | 0 of 4 | 4 of 4 | 2 to 530 |

**The wrong guess was that more variety finds more.** The first workload used every container at
once. While one copy lags, a single `make` holds back every later write, which is how the library
keeps pointers from dangling. So almost nothing was ever on one copy only, and there was nothing to
level. Now each owner draws its own mix, a third of them use the map alone, and a full read comes
before and after the failover. The "now" column is with `--only map`.

Over 20 episodes of each bug, 59 of the 60 reported a wrong answer, and 23 of 24 when all three ran on
two cores. The test used to ask for one episode in ten, which a checker that caught one in four would
pass 94% of the time. It now asks for two in five. That checker passes 37% of the time for each bug,
and one that catches 95% fails once in 30,000.

The workloads for moves and sorts were tried against a build whose headers skipped the mark before a
move, and the arming of a sort's undo copy. In 30 s of `crash-loop` each, `fields` reported 18 dangling
pointers, `piles` 244, and `orders` 226 torn sequences. `sizes`, `swings` and the batch calls have not
been tried against a planted bug. `etcd-goes-back` was run for 150 s on the pool of version 0.1.0, and
did not find that version's known wrong answer, which needs a narrower coincidence. The simulator's
rollback tests are the evidence that it is closed.

**A register cannot see a broken lock.** 4b2b278 let readers past a write guard that was waiting for the
pool. They got the old value while the write was still open, which a register allows, so no run
noticed. Guards now record spans that lie inside their own lives, and spans that overlap prove that the
guards did. An update's guard outlives the caller's code, so there the proof is a reader that came after the change
and saw the value that it replaced. A thread that only reads is needed too, because the others are soon
all waiting for the same pool.

| Run | 30fb6c1, with the bug | 0659b30, without |
|---|---|---|
| `--seed 14001 --seconds 60 --rate 3000` | 396 violations | 0 |
| `--seed 14002 --seconds 40 --rate 3000 --only guards --scenario fill-pool` | 10,034 | 0 |

One test was wrong in a way that made it pass. The corruption test skipped large mappings, so it
damaged receive buffers and never the store. Its twin, which corrupts both copies and expects
`DataLost`, failed and exposed that. A test that expects nothing to happen needs such a twin.

## What it found

| Finding | Seen as | Cause |
|---|---|---|
| `BudgetExceeded` with a few small guards held, while saves were stalled | `unexpected_error`, in the first three runs | Each pending erasure kept a whole block from eviction. |
| A flush that took 80 s, with a coordinator cut off | `hang`, once | Not proven: the nodes' logs were not kept then. It came with the errors above, and has not recurred since their fix. |
| Filling a 96 MiB pool took up to 55 s | The full-pool tests' running time | Credit was granted in crumbs once a server was nearly full. |
| Erasing failed with the budget pinned | `FullPool.WithAllLocalMemoryPinned…` | No room was kept for erasures. |
| A tenth of the budget held values after a change of sizes | `FullPool.ReusesScatteredSmallHoles…` | Read misses kept borrowing the reserve, and took all the room that eviction made. |
| Freeing a resident object waited for a stalled server | `WriteBackInFlight.*` | It queued behind write-back's bound. |
| A heap never moved off a server that its owner could not reach | `unavailable`, twice, once in a 30-minute run | An earlier complaint barred a server from that heap for 30 s, which left no target. |
| In a full pool, reads of a resident key took 8.5 s | `slow_miss`, with `--capacity 28MiB` | Each write waited 1 s for credit before `PoolFull`, and held its key meanwhile. |
| In a full pool, reads of a resident key took up to 11 s | `slow_miss`, 12 times in two runs of e709b88 | A new back-off made every write wait 0.4 s for its `PoolFull`, with its key held. Refusals fell from 1,400 a second to 41. 1be8d96, fcedb2f and be5b978 brought them to about 570. |
| The same, for 5.4 s, with every coordinator down | `slow_miss`, twice in release 0.1.0 | A write held its key while it waited for a leader. A `put` no longer does. An `update` still can, if its heap has not been refused lately. |
| `HashMap::clear()` erased a key twice, and so a value written after the key had been seen absent | `stale_read`, 86 times with seed 14026 on 99825aa, and 20 times on cd028a6 | No workload had called it. 1e2797b fixed it, and that seed then had none. |

Apart from that, no run has seen a lost, stale or torn value without a planted bug. The [simulator](methods/simulator.md)
ran first and had already found the protocol's faults, which it reaches thousands of times faster.
What real processes added was the runtime: memory, guards and threads under stalls.

**The checker has made one false accusation.** Seed 12002 on 57eed42 reported `fenced_owner_saved`. A
deposed owner had erased a key that it had already erased five seconds earlier, and was then told that the
key was saved. That was true: the second erase changed nothing, and the next owner found the key absent.
The model now dates an erasure from when the key may first have been absent. An erase past the fence
that does remove a value is still a violation. The same history was judged again, not run again.

The first three runs of 30 minutes were started, each with a new seed.

| Seed | Commit | Result |
|---|---|---|
| 30 | 2a05c22 | 7 `unavailable` in one episode: the heap that never moved, above. a504ba5 fixed it. |
| 31 | 0c092df | It failed after 9 minutes with one violation, when another program had taken all of the machine's ephemeral ports and no server could start. Runs have had their own network namespace since. |
| 32 | 38d0271 | No violation in 714 faults, 245 opens and 40.1 M calls. The longest miss took 0.97 s, and the longest flush 2.3 s. |

## A full pool that cannot repair

Seed 14215 on 5404efa, with four servers of 10 MiB, paused one server for 13 s. No flush or eviction of either heap
ended until it woke. A shorter test filled such a pool, restarted a server, paused it once the pool
was whole, and asked 7 s later whether the repair had ended.

| Build | Rounds still degraded, at 10 and 20 MiB | How long |
|---|---|---|
| cd028a6 | 6 of 12 | Not timed |
| 4cc6cde | 13 of 40 | Over 30 s, in all 5 that were timed |
| a831ccb, which makes room for a stranded shard | 7 of 40 | 18 to 22 s, in the 3 that were timed |
| 89251a8, which also forgets old complaints | 0 of 48 | |

Two things went wrong. Two survivors filled up, while the third had room that the stranded shards could not use. The
two fixes are for that. And the pool was over its own limit, into the room that it keeps for repair.

**The wrong guess was that the short test stood for the long run.** It takes the pool only 1 to 3% over. Chaos takes it 6 to
11% over, and the survivors then cannot hold everything. So seed 15161 fails at the same two faults on all three
commits: a kill and a pause, each one episode after another fault of a server. The cause of that excess was
[found later](stopping.md). Runs with 28 MiB servers have had no violation.

One miss took 4.95 s, in seed 15091 on 4cc6cde. The history of a clean run was not kept, so its cause is not known.
In 17 more runs of 7 to 15 minutes, on 4cd053a and 5404efa, only seed 14215 had a violation.

## Runs up to 202fcf5

Each run had a virtual machine of 4 cores to itself, and used loopback. 4cc6cde, a831ccb and 89251a8 differ only
in how the coordinator repairs a full pool. "Tiny" stands for `--scenario single --capacity 10MiB --only map`, and the
rate is 8000 unless given.

| Commit | Seed | Seconds | Options | Faults | Calls | Violations | Longest miss |
|---|---|---|---|---|---|---|---|
| 89251a8 | 17171 | 720 | | 264 | 21.9 M | 0 | 2.0 s |
| | 17181 | 720 | `--rate 20000 --capacity 28MiB` | 239 | 10.3 M | 0 | 2.2 s |
| | 17152 | 480 | `--scenario fill-pool` | 38 | 10.9 M | 0 | 1.4 s |
| | 17191 | 720 | Tiny | 158 | 7.0 M | 0 | 1.8 s |
| | 14215 | 900 | Tiny | 196 | 9.5 M | 0 | 3.2 s |
| | 15161 | 900 | Tiny | 188 | 8.6 M | **3** | 3.2 s |
| a831ccb | 16091 | 1800 | | 716 | 49.6 M | 0 | 2.5 s |
| | 16101 | 1800 | `--rate 16000 --servers 5` | 697 | 72.4 M | 0 | 1.4 s |
| | 16111 | 1800 | `--rate 20000 --capacity 28MiB` | 613 | 30.5 M | 0 | 2.7 s |
| | 16132 | 600 | `--scenario fill-pool` | 47 | 14.3 M | 0 | 2.1 s |
| | 16133 | 600 | `--scenario drain --capacity 40MiB --servers 5` | 182 | 8.0 M | 0 | 1.5 s |
| | 16142 | 600 | `--servers 3 --lose-two` | 216 | 17.1 M | 0 | 1.9 s |
| | 16121 | 1500 | Tiny | 336 | 14.9 M | **3** | 2.2 s |
| | 14215 | 900 | Tiny | 194 | 9.1 M | **2** | 1.5 s |
| | 15161 | 900 | Tiny | 188 | 8.3 M | **2** | 2.1 s |
| 4cc6cde | 15091 | 1800 | | 722 | 51.4 M | 0 | 4.95 s |
| | 15101 | 1800 | `--rate 16000 --servers 5` | 713 | 71.9 M | 0 | 1.9 s |
| | 15111 | 1800 | `--servers 3 --lose-two` | 662 | 48.6 M | 0 | 1.3 s |
| | 15121 | 1800 | `--rate 20000 --capacity 28MiB` | 489 | 23.3 M | 0 | 2.9 s |
| | 15151 | 900 | `--rate 40000` | 360 | 57.0 M | 0 | 1.6 s |
| | 15132 | 600 | `--scenario crash-loop` | 1,320 | 45.8 M | 0 | 0.03 s |
| | 15133 | 600 | `--scenario fill-pool` | 50 | 13.4 M | 0 | 1.3 s |
| | 15141 | 600 | `--scenario overlap --servers 6` | 310 | 14.3 M | 0 | 0.06 s |
| | 15142 | 600 | `--scenario etcd-goes-back --servers 5` | 457 | 13.3 M | 0 | 0.05 s |
| | 15143 | 400 | `--scenario nothing-saves` | 120 | 3.2 M | 0 | 0.02 s |
| | 15161 | 900 | Tiny | 188 | 8.6 M | **3** | 2.0 s |

No run saw a wrong, stale or lost value. Every violation is `unavailable`, from one fault: a tiny full pool
went up to 11% over its limit, and when a server then failed, nothing was saved until it was back or replaced.
[stopping.md](stopping.md) has the cause and the fix.

The 5 s bound is for reads. With one fault at most, a flush that succeeded took up to 7.7 s in a full pool.

### On separate machines

These ran `work --rate 3000` at MTU 1500, with a round trip of about 2 ms, one machine for the clients, and others that each ran a
server, or etcd and a coordinator.

| Commit | Seed | Seconds | Pool | Faults | Calls | Violations | Longest miss |
|---|---|---|---|---|---|---|---|
| 4cc6cde | 15081 | 1500 | 5 servers, 3 coordinators | 34 of the pool, 108 of clients | 18.2 M | 0 outside three spans | 0.87 s |
| 89251a8 | 17201 | 420 | 3 servers, 2 coordinators | 16 of the pool, 30 of clients | 5.4 M | 0 | 1.8 s |

Both met one-way and two-way partitions and power loss. The first also met packet loss and five destroyed
machines. Three spans of 26 s excuse delay in it: all coordinators lost power, the clients were cut off, and the pool
was split in two. They were marked before the history was judged. Without them, 22 calls count as `unavailable` or `slow_miss`.
In the second, each server ran 4cc6cde until its first power loss.

### The upgrade

From cd028a6, it passed to 4cc6cde and to 89251a8. Beside it, both builds read a frame of 900,000 rows with all five types and
nulls, cell by cell and by queries. One of two runs to a831ccb stopped early, with clean histories,
because `farheap status` said "degraded" 0.4 s after a paused owner had woken.

## What small, slow runs hid

Hours of clean runs on 202fcf5 missed its worst faults, because no run forked, asked a server to stop, limited a
server's memory or stored a large object, and nothing asked when a deposed owner learnt of it. Each new
scenario was first run against that release's library and servers. These are single runs on a busy machine.

| Scenario | On 202fcf5 | After the fixes |
|---|---|---|
| `fork` | `forked_child` in the first round, and a `stale_read` in the parent: a stored key read as absent | 18 rounds clean |
| `takeovers` | 27,844 `unfenced_owner` in three takeovers | 8,703 calls refused, and none served |
| `stop-servers` | 17 shards lost at the first pair | 32 faults clean, on three servers |
| `restart-when-full --capacity 32MiB` | 100.9%, 101.6% and 102.9% of the limit after three restarts | No restart added anything |
| `large-objects --capacity 1GiB`, under 1,124 MiB | Two survivors killed for memory, and `DataLost` | A peak of 1,097 MiB |

The check of the limit found one more fault, on the pool of 43da882: in two of four runs with 32 MiB servers, a
plain fill with no failure ended at 103% and 106% of it.

**A busy owner is poor evidence of a fence.** It learns of a takeover from a server within milliseconds, and
then stops. So an owner can be told to go quiet, and make only local calls. The first version of that
stopped 50 calls after its first `Fenced`, which was before the successor's open had returned: it passed with no
call to judge. `fenced_calls` in the report showed that. It now goes on for a second.

**A restart is made unnoticed by pausing the coordinators** for 150 ms, so that the race does not depend on how fast a
server starts.

**At full speed, the history stays.** A ledger of one version for each key, like the benchmark's, would need no
disk. But a deposed owner and its successor would both write to it, and it would need a second model
of what a restart may see, beside the one that has been tested against planted bugs. That was weighed, not built. The history
costs about 70 B an access, and an owner made 0.4 to 0.5 million recorded accesses for each second of CPU.
Keys are judged apart, so eight threads share them out: 18.7 million calls took 24 s to check on one thread and 10 s
this way, with the same 21 s of CPU on a machine that had few cores to spare.

## The check before 0.3

The promises were listed again from the design and the manual, without the implementation, and set against what
a run does.

| Promise | Before | Now |
|---|---|---|
| P1 to P5, what a restart sees, fencing, forks, handover on SIGTERM, a server's memory bound | Checked | The same |
| `append` is atomic, on a local value or a remote one | Never called | `appends` |
| `update_chunks` loses no other thread's write; runs are copied in and out whole | Never called | `vector` |
| A migration leaves a root wholly old or wholly new | Never called | `young` |
| Exit status 0 means that nothing was lost | Every owner closed or was killed | `exit` |
| An imported heap is the exported one, pointers and unused IDs included | Never exported | `backup` |
| Misses work where only TCP or small datagrams get through | Random loss only | `narrow-path` |
| Corruption, access control, quotas, the local budget, shared runtimes, type checks, a cache's order, CSV, dataframe answers against pandas, agents over maps | Tests only | Tests only |

`exit` was tried with `exit` replaced by `_exit`, and reported 498 `lost_save` in 30 s. The other additions have
not met a planted bug, and none of them found a fault. Both faults came from old scenarios with new seeds.

| Finding | Seen as | Cause |
|---|---|---|
| Every miss stopped for 6 to 10 s, in a repair of 1 GB | `slow_miss` and `unavailable`, in two of four runs of seed 18042 with `--bulk 2GiB`, on 7981a17 and 193f4cb | The repair's source was busy, so it was judged slow and ousted, though it was the only readable copy. 96e61b7 fixed it, and 400e960 its sibling. |
| `PoolFull` in a pool that was mostly empty | `unexpected_error`, once, with seed 18081 on 193f4cb | A write that waited for a silent server was given the answer to a request of 8 s before. Its message quoted the old figures. 30e7e9c fixed it. |

**The easy guess was the machine.** The stall came at a load average of 220 on 32 cores. But the owner's threads that
use only local objects kept their exact pace through it, and all the others stopped within 20 ms of each other. The second
time, that was 50 ms after the leader had logged a slow server. The overload was needed all the same: on a
quieter machine the repair took 3 s, and ended before any verdict. A small pool with a delayed repair and a delayed
source did not show it either.

**The rate had been the machine's too.** No bulk run had passed 0.7 million accesses a second, and the history's one
shared counter was the suspect. It took 1% of the owner's time, and its threads were getting a fifth of a core each.

**A figure of the checker's own was wrong.** Its first count of the busiest second said 20 million calls, because a deposed
owner that ended late made many of its successor's seconds count as one. The rates below come from the histories' times.

## The runs for 0.3

None had a violation. 9528ab1 differs from 30e7e9c by 13 lines, in how large values are copied and how long an allocation helps
eviction. "Bulk" is `--clients 1 --bulk 2GiB --bulk-rate 3000000 --bulk-threads 6`, and its rate is the median and the best of
the seconds that had queries, in millions of accesses. "Shared" is 32 vCPUs at a load average of up to about 100.

| Commit | Machine | Seed | Seconds | Options | Faults | Calls | Longest miss | Rate |
|---|---|---|---|---|---|---|---|---|
| 30e7e9c | Shared | 19001 | 900 | | 254 | 26.5 M | 0.93 s | |
| | | 18081 | 400 | `--rate 8000` | 121 | 10.9 M | 0.13 s | |
| | | 19002 | 600 | `--capacity 28MiB` | 127 | 8.2 M | 0.97 s | |
| | | 15161 | 900 | Tiny | 186 | 8.7 M | 0.83 s | |
| | 8 vCPUs | 18042 | 240 | Bulk | 40 | 213 M | 0.93 s | 1.2, 2.5 |
| | | 19012 | 240 | Bulk | 27 | 256 M | 0.62 s | 1.1, 2.2 |
| | | 19021 | 240 | Bulk | 56 | 273 M | 0.40 s | 1.2, 2.3 |
| | | 19022 | 240 | Bulk | 53 | 288 M | 0.44 s | 1.3, 2.3 |
| | | 19031 | 240 | Bulk, `--scenario single` | 38 | 325 M | 0.53 s | 1.5, 2.0 |
| | | 19032 | 240 | Bulk, `--scenario overlap` | 96 | 222 M | 0.05 s | 1.2, 2.4 |
| | Nine | 19041 | 700 | `work --rate 3000` | 33 of the pool, 49 of clients | 7.8 M | 0.09 s | |
| | | 19043 | 370 | The same, at the same time | The last 17 of those, and 27 | 4.4 M | 0.07 s | |
| 9528ab1 | Shared | 19052 | 240 | Bulk | 57 | 140 M | 0.11 s | 0.6, 1.6 |
| | | 19053 | 240 | Bulk | 29 | 114 M | 3.4 s | 0.7, 2.5 |
| | | 19051 | 780 | | 291 | 23.7 M | 0.93 s | |
| | | 15161 | 900 | Tiny | 187 | 9.0 M | 0.72 s | |

Run 19041 was killed before its planned end. Its heaps were then read whole and its histories checked by separate commands, so an owner that
had crashed would not have been reported. Three more bulk runs were cut off unjudged when their machines were given up.
Seed 18042's stall needed a slow repair, so its clean run here says little about the fix. In 19053, 82 reads waited 2 to 3.4 s
when a server was killed 60 ms after another had been judged slow. By the logs' timing, their shared shards then had no
readable member until the repair ended, so a larger heap would pass 5 s. [A filling member now answers](ousted-copies.md).

With that in place, these ran on 8 cores of the busy shared machine. A seed does not replay its faults exactly. The flush of 10 s that one of
the earlier bulk runs saw did not recur, and its cause is unknown.

| Commit | Seed | Seconds | Options | Faults | Calls | Longest miss | Longest flush | Violations |
|---|---|---|---|---|---|---|---|---|
| ca5f19b | 19053 | 240 | Bulk | 20 | 73 M | 0.11 s | 1.8 s | None |
| 948906f | 19060 | 150 | Bulk, `--scenario survivor-dies` | 36 | 149 M | 0.08 s | 1.4 s | None |
| | 19052 | 240 | Bulk | 44 | 66 M | 0.15 s | 3.1 s | [An early `PoolFull`](ousted-copies.md), 2,597 times |
| | 19053 | 240 | Bulk | 24 | 106 M | 0.13 s | 1.9 s | None |
| 301e664 | 19052 | 240 | Bulk | 68 | 212 M | 0.31 s | 1.8 s | None |
| | 15161 | 300 | Tiny | 50 | 1.5 M | 1.1 s | 4.9 s | None. One open took 6.7 s. |

## Pulled reads, rollbacks, fast clears and noted frees

The promises were set against the runs once more after these had changed. To show that a run reaches each path, that path was broken in a scratch build.

| Change | The gap | Added | Broken by | Reported |
|---|---|---|---|---|
| A paused copy is rolled back | `survivor-dies` crashed the owner only after the survivor's death. | `sleep-through-attach` | Restoring nothing | 26 `lost_save` in one episode |
| A filling member answers | Servers were cut off from each other, so no pull could succeed until the repair could too. | `read-through-repair` | Pulling no objects | 225 `stale_read` in one episode, with `--bulk 64MiB` |
| `clear` takes constant time | One clear in 20,000 steps of one container | `clears` | Accepting a fetch from before the clear | 21 `stale_read` in 20 s |
| A group's free waits for plain writes | Pointers were removed only in the group that freed their objects. | Groups in `pointers` | Freeing at once | 686 `dangling_pointer` in 20 s |
| `Heap::collect` | Never called | `collect` | Not tried | |
| Widening | No fault came during a load. | `fail-during-load` | Not tried | |

**A slow repair also slows the evidence.** The repair is held back by delay between servers, so each pulled read takes a round trip of that. With
only the small containers, the broken build gave 19 wrong answers in three episodes, and none in one episode on three servers. The bulk map keeps hundreds of reads
in flight. Blocking the repair until the kill was tried too, and caught no more.

One break went unreported in two runs of 20 s: sending the next batch before a drop has been acknowledged. Whether that can give a wrong answer was not worked out.

**The recorder made a false accusation.** Seed 22111 reported 12 `stale_read` in `clears`: an update saw a value that a finished clear had erased, or
was itself lost. A write of `update_many` was recorded as beginning inside its callback, with its key already locked. That was exact while `clear` waited for
guards. Now a clear can pass between the lock and the record, and rightly erases that write. A delay of 300 µs at that spot gave 51 violations in 1.3 million
calls, and none once the write was dated from the previous key's callback. The history could not be judged again, so the seed was run again.

## The last runs for 0.3

The library and the servers are those of 67dcf6f. Seeds 15161 and 19053 used the scenarios from before the additions above, so that they drew the same
episodes as before. "Alone" is 8 vCPUs.

| Machine | Seed | Seconds | Options | Faults | Calls | Longest miss | Longest flush | Violations |
|---|---|---|---|---|---|---|---|---|
| Shared | 22001 | 1500 | | 474 | 49.4 M | 1.43 s | 5.1 s | |
| | 22002 | 1260 | | 427 | 41.2 M | 1.05 s | 4.7 s | |
| | 15161 | 900 | Tiny | 187 | 8.7 M | 0.99 s | 2.6 s | |
| | 22003 | 900 | `--capacity 28MiB` | 235 | 13.0 M | 0.04 s | 5.6 s | **1** |
| | 22004 | 840 | `--servers 3 --lose-two` | 303 | 29.0 M | 0.76 s | 2.1 s | **15,110** |
| | 22005 | 420 | `--only pointers --scenario overlap` | 232 | 9.2 M | 0.03 s | 0.0 s | |
| | 22111 | 240 | `--rate 40000 --only clears` | 75 | 30.0 M | 0.35 s | 0.7 s | |
| | 22204 | 240 | `--rate 100000 --only clears --scenario rival --clients 1` | 57 | 43.5 M | 0.04 s | 0.0 s | |
| | 22205 | 240 | Bulk, `single` | 43 | 399 M | 0.36 s | 2.2 s | |
| | 22106 | 240 | Bulk, `single` | 42 | 315 M | 1.38 s | 4.2 s | |
| Alone | 19053 | 240 | Bulk | 33 | 144 M | 0.22 s | 0.8 s | |
| | 22101 | 180 | Bulk | 26 | 87 M | 0.07 s | 1.0 s | |
| | 22103 | 180 | Bulk | 28 | 115 M | 0.09 s | 3.2 s | |
| | 22102 | 240 | Bulk, `read-through-repair` | 34 | 230 M | 0.06 s | 1.3 s | |
| | 22104 | 240 | Bulk, `sleep-through-attach` | 40 | 118 M | 0.04 s | 0.6 s | |
| | 22105 | 180 | Bulk, `overlap` | 68 | 173 M | 0.05 s | 1.1 s | |
| | 22106 | 240 | Bulk, `single` | 42 | 281 M | 1.34 s | 9.0 s | |
| | 22107 | 180 | Bulk, `crash-loop` | 185 | 118 M | 0.04 s | 0.7 s | |
| | 22108 | 270 | `--servers 12 --clients 1 --capacity 512MiB`, `fail-during-load` | 16 | 4.3 M | 0.10 s | 0.0 s | |
| | 22109 | 240 | `--rate 100000 --only map` | 82 | 32.9 M | 0.32 s | 2.2 s | |
| | 22110 | 270 | `--rate 60000` | 87 | 26.6 M | 1.01 s | 4.7 s | |
| | 22111 | 240 | `--rate 40000 --only clears` | 75 | 30.2 M | 0.23 s | 0.6 s | 12, the recorder's |
| Nine | 22121 | 490 | `work --rate 3000` | 16 of the pool, 27 of clients | 5.3 M | 0.28 s | 1.1 s | |
| | 22122 | 490 | The same, at the same time | Those 16, and 26 | 5.2 M | 0.26 s | 2.6 s | |

These are not fixed. The causes come from reading the code, and were not forced in a test.

| Seed | Finding | Cause |
|---|---|---|
| 22004 | 137 `stale_read`, all of them a cache's misses after the double loss | A waiting put whose store throws `DataLost` erases its key, so that no older value shows. The key is then known to be absent. |
| 22004 | 14,973 `UsageError` from stored pointers, after the double loss | Both heaps had been imported by `backup`. The ID in an imported heap's pointers is one object, and an open that has lost it goes on with the heap's own. It would have to be kept in the heap's record. |
| 22003 | The pool held 100.03% of its limit, or about 25 KB too much. | Probably [credit that was spent on one copy](stopping.md). The episode was not identified. |
| 22106 | A flush took 9.0 s with one fault. | Its history was not kept. In a second run, every flush over 3 s met a partition between the client and one server. |

The pool was upgraded under load from c35d229, 202fcf5 and 008a7a5. An earlier try from c35d229 stopped because the script wanted a healthy status at once from the first new
leader, which says `WAITING` until it has heard every server. That came back once in 28 restarts of a lone coordinator.

## What it cannot see

Clean runs are evidence, not proof. Reading the runtime later found gaps in its ordering that an hour
of runs had not hit (commits 8af56b0 and eceb3ee). Most need a crash inside one barrier, and a run
has a crash every few seconds, not thousands a second. It also misses these outright:

- A save that no call reveals. Background eviction counts only where a later `is_local()` asks.
- Time bounds during overlapping faults, which are not promised.
- Corruption. The fault tests force it, but chaos does not.
- A `PoolFull` that comes too soon in a pool that stays full for the whole run.

## The runs for 0.3 in summary

All runs used virtual machines. "Shared" is one of 32 vCPUs (AMD EPYC) with other work, at a load average of up to about 100, and "alone" is one of 8 vCPUs.
[A section above](#the-last-runs-for-03) lists each run.

| Options | Machine | Seeds | Seconds | Faults | Calls | Longest miss | Longest flush | Violations |
|---|---|---|---|---|---|---|---|---|
| None | Shared | 22001, 22002 | 1500, 1260 | 901 | 91 M | 1.4 s | 5.1 s | None |
| `--rate 60000` | Alone | 22110 | 270 | 87 | 27 M | 1.0 s | 4.7 s | None |
| `--rate 8000 --scenario single --capacity 10MiB --only map` | Shared | 15161 | 900 | 187 | 8.7 M | 0.99 s | 2.6 s | None |
| `--capacity 28MiB` | Shared | 22003 | 900 | 235 | 13 M | 0.04 s | 5.6 s | One `over_limit` |
| `--servers 3 --lose-two` | Shared | 22004 | 840 | 303 | 29 M | 0.76 s | 2.1 s | Only after the double loss |
| `--clients 1 --bulk 2GiB --bulk-rate 3000000 --bulk-threads 6`, some with one `--scenario` | Alone | Eight | 180 or 240 each | 456 | 1,267 M | 1.3 s | 9.0 s | None |
| `work --rate 3000`, twice at once | [Nine](methods/chaos.md#on-a-pool-of-your-own) | 22121, 22122 | 490 | 16 of the pool, 53 of clients | 11 M | 0.28 s | 2.6 s | None |

- **The full pool** once held 100.03% of its limit. That is within the [64th of a server](methods/simulator.md) that the simulator allows, and this check allows nothing.
- **After two servers were lost at once**, caches answered 137 reads with a miss, and two imported heaps could not follow their stored pointers.
  That run was of version 0.3.0. `LostCache.*` and `LostSettings.*` check that both give `DataLost` for the lost keys alone.
- **The bulk runs fell short of the rate offered.** The pool shared their 8 vCPUs, and each run's best second had 1.7 to 2.6
  million calls. Under a limit of 3,434 MiB, servers peaked at 3,138.
- **The nine machines** were one for the clients, five servers with no memory limit, and three with etcd and a
  coordinator, at MTU 1500 and a round trip of 2 ms or more. They met power loss, pauses, SIGTERM, packet loss, partitions one way
  and both, and two destroyed servers, one at a time. No delay was excused for those.
