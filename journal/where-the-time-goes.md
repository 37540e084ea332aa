# Where the main job's time goes

This is the main job at full size, before the speed work of 0.8 (`84c7ec9a`) and [after it](#after-the-speed-work), on an idle 32-core virtual machine (AMD EPYC, family 25). The pool runs on it too, over loopback. So the "machines" are cores: seven query threads, the background thread and eight servers.

**The process is busy, the servers wait, and no phase has a long tail.** The rate that is asked for, 12 M/s, is half of the limit. The p99 is three to four times its limit, and does not always keep 200 µs. No answer was wrong in any run.

Figures are measured, unless marked *derived* (arithmetic on measured figures) or *estimated*. A list has one figure for each run, and a range is over three runs. [Method](#method) says how, and has the runs that a crowded host spoiled.

## After the speed work

The same probe on the code of `7967b69c`, in three runs at 12 M/s. **The picture has not changed.** The first run's virtual CPUs waited 1.3 s for the host's, and the others' under 0.1. The limits were not measured again, nor were the probe's other two rates. Every later section is from before.

| | Measured | Limit | Ratio |
|---|---|---|---|
| Load, s | 13.04, 5.78, 5.58 | 0.9 | 6 to 14 |
| Cache turnover, s | 2.45, 2.68, 2.59 | 0.45 | 5 to 6 |
| 720 M accesses, s | 60 | 29 | 2.1 |
| Final check, s | 9.03, 8.30, 8.10 | 1.1 | 7 to 8 |
| All four, s | 84.5, 76.8, 76.3 | 31 | 2.5 to 2.7 |
| A typical query, µs | 100, 69, 62 | 22 | 2.8 to 4.5 |
| The same, [with no probe](speed-0.8.md), on another machine | 70, 60, 62 | 22 | 2.7 to 3.2 |
| The p99, µs (bad seconds) | 3,466 (50), 192 (10), 167 (1) | About 60 | 2.8 to 58 |
| The same, with no probe | 202 (17), 163 (0), 172 (2) | About 60 | 2.7 to 3.4 |
| Flat out with no probe, M/s | 18.8, 19.2, 19.6 | 25 | 1.3 |

No phase has a long tail. In each, the last thread finished within 1 ms of half of them, and the last server within 2 ms, or 8 in the first run's load. The load's closing flush takes 0.53 to 0.58 s.

| Percent | Who | Computing | Sending | Waiting |
|---|---|---|---|---|
| Load | Query threads | 44, 85, 85 | 5, 9, 9 | 51, 6, 6 |
| | Background | 36, 59, 59 | 16, 36, 36 | 49, 5, 5 |
| | Servers | 82, 70, 66 | 4, 8, 8 | 15, 22, 27 |
| Turnover | Query threads | 88–91 | 9–12 | Under 1 |
| | Background | 60–64 | 22–27 | 10–16 |
| | Servers | 23–24 | 9–11 | 66–69 |
| **The 60 s** | **Query threads** | **76, 73, 71** | **22, 24, 25** | **2, 3, 3** |
| | **Background** | **64, 62, 60** | **30, 28, 27** | **6, 10, 13** |
| | **Servers** | **32, 29, 28** | **24, 27, 27** | **43, 44, 45** |
| Check | Query threads | 65–67 | 33–34 | Under 1 |
| | Background | 31–36 | 6–8 | 56–63 |
| | Servers | 27–31 | 38–41 | 29–34 |

They wait for [the same things as before](#computing-sending-disk-and-waiting), and none for a disk. The first load was the machine's first, and its servers were 59% in the kernel, presumably touching memory that the host had not backed.

Of queries, 15, 0.8 and 0.3% were late. The first run was often behind, and 16% of its late queries took over 1 ms and are left out.

| Cause | Percent of late queries |
|---|---|
| **Its keeper or its sender was in one step for over 45 µs** | **22, 41, 47** |
| A slow trip, while some server was in such a step | 1, 5, 3 |
| The long step was upkeep | 2, 2, 2 |
| Waiting for its keeper's turn | 16, 14, 12 |
| A take-back | 2, 6, 9 |
| A backlog before its start | 46, 9, 8 |
| A repeated or shared read | 1, 14, 11 |
| Any other slow trip | 7, 4, 3 |
| Gathering, running, or the way back | 3, 6, 6 |

**The slowest are slowest because all cores stop together, and not for one slow keeper.** This probe looks only at a query's keeper and sender, and so misled us below. [One that watched every thread](shared-stops.md#what-stops-a-query) found 61% of the slowest in or just after a step that most threads shared, and 18% after a lone one. The guest's tick is the largest of those stops.

## The time, beside the limit

| | Measured | Limit (derived) | Ratio | How the limit is counted |
|---|---|---|---|---|
| Load, s | 5.56, 5.39, 5.41 | 0.9 | 6 | Two copies of 6,400 MiB, sent at 0.52 ns a byte by eight cores. Making the values is not counted. |
| Cache turnover, s | 2.59, 2.54, 2.55 | 0.45 | 6 | 2.1 M misses, so 11 M accesses at 25 M/s. The benchmark runs whole seconds, each with a flush. |
| 720 M accesses, s | 60, by definition | 29 | 2.1 | 321 ns an access, as below, on eight cores: 25 M/s |
| Final check, s | 8.37, 7.67, 8.04 | 1.1 | 7 | 26.2 M keys on eight cores, each at 243 ns, a 64th of a request and 256 B of cipher |
| All four, s | 76.5, 75.6, 76.0 | 31 | 2.4 | |
| Flat out, M/s | 17.6, 19.5, 18.4 | 25 | 1.3 to 1.4 | |
| The same, with no probe | 15.9, 16.5, 19.9 | 25 | 1.3 to 1.6 | |
| A typical query at 12 M/s, µs | 80, 64, 67 | 22 | 2.9 to 3.6 | A bare trip of 8.2, 10 injected, and 3 to 4 for the query in RAM |
| The same, with no probe | 78, 69, 59 | 22 | 2.7 to 3.5 | |
| The slowest 1% (p99), µs | 275, 175, 188 | About 60 | 2.9 to 4.6 | The 22, and one of the machine's usual gaps |
| The same, with no probe | 230, 189, 160 | About 60 | 2.7 to 3.8 | |
| Bad seconds, of 3 allowed | 27, 7, 13 | | | |
| The same, with no probe | 28, 10, 2 | | | |

The process's eight cores set the limit. Each price is the best of three on this kind of machine:

| Part of an access | ns | From |
|---|---|---|
| The same job in RAM | 243 | `--store ram` made 28.3, 32.9 and 29.1 M/s on eight threads |
| System calls for misses | 34 | 18.7% miss, and a request has 23 reads flat out. A bare send takes 3.3 to 4.1 µs, and a receive 0.9 to 1.6. |
| Opening replies | 8 | Half of the 0.87 µs that sealing and opening 2,800 B take |
| Sending writes | 36 | Servers receive 70 B an access. A sealed stream alone costs its sender 0.52 to 0.62 ns a byte. |
| **All** | **321** | |

This limit takes today's miss ratio and the RAM store as given. [turns](turns.md) *estimates* 29 M/s from instructions and page walks.

## When each phase's threads and servers finished

In seconds from the phase's start. With seven or eight of them, 90% is reached only by the last. A server has finished at its last large frame in the load, and otherwise at its last read.

| Phase | Who | Half | 90%, and the last | Why the last were last |
|---|---|---|---|---|
| Load | Threads | 5.082, 4.934, 4.926 | Within 1 ms of that | They draw keys from one counter, and each took 13 to 15% |
| | Servers | 5.548, 5.380, 5.404 | Within 1 ms of that | All wait for the closing flush, which takes 0.46 to 0.48 s |
| Turnover | Threads | 2.322, 2.292, 2.279 | Within 0.1 ms | The clock ends it. The phase then waits 0.25 to 0.27 s, presumably for its flush. |
| | Servers | 2.318, 2.136, 2.278 | 2.322, 2.292, 2.279 | They are read until the threads stop. Reads leave the others earlier. |
| The 60 s | Threads | 60.000 in each | Within 0.5 ms | The clock ends it, with no backlog left |
| | Servers | 60.000 in each | Within 0.2 ms | The same. Seven have 12 to 15% of the requests each, and one has almost none. |
| Check | Threads | 8.370, 7.669, 8.036 | Within 0.1 ms | One counter again |
| | Seven servers | 8.370, 7.669, 8.036 | Within 0.1 ms | The benchmark has killed the eighth, so a repair runs meanwhile |

## Computing, sending, disk and waiting

In percent of each one's time in the whole phase, since there is no tail to leave out. *Sending* is the system calls that send or receive. Over loopback, a send includes the delivery.

**Disk is zero in every row.** No core waited for one. The machine read nothing, and wrote at most 5 MB in a phase.

| Phase | Who | Computing | Sending | Waiting | For what |
|---|---|---|---|---|---|
| Load | Query threads | 85–86 | 10 | 4–5 | Inside a put |
| | Background | 58–59 | 37–39 | 3–4 | Work |
| | Servers | 63–67 | 8 | 25–29 | Writes |
| Turnover | Query threads | 89–90 | 9–11 | Under 1 | Replies |
| | Background | 60–63 | 24 | 14–16 | Work |
| | Servers | 22–23 | 9 | 68–69 | Requests |
| **The 60 s** | **Query threads** | **71–74** | **23–26** | **3** | Replies. Most of it is empty looks at the socket. |
| | **Background** | **62–63** | **25–28** | **10–13** | Work |
| | **Servers** | **28–30** | **25–28** | **45** | Requests. Those that are read are 56 to 66% busy, and the other 17 to 20. |
| Check | Query threads | 65–67 | 33–35 | Under 1 | Replies |
| | Background | 32–34 | 6–7 | 60–62 | Work |
| | Servers | 28–30 | 40–41 | 30–33 | Requests |

The same in more detail, and at two other rates, for 7 s each:

| Percent | 9 M/s | **12 M/s** | Flat out |
|---|---|---|---|
| **A query thread:** visits, with the check of each answer and the start of each miss | 29–30 | **32–35** | 39–40 |
| Sending requests | 21 | **17–19** | 10–11 |
| Receiving replies | 6–7 | **6–7** | 4–5 |
| Building, sealing and opening them, and ending fetches | 10–11 | **10** | 10–11 |
| Carrying visits and outcomes between cores | 15 | **16** | 16 |
| The benchmark's drawing, starting and recording of queries | 10 | **10–11** | 11 |
| Upkeep, with its sends | 1 | **3** | 8–9 |
| Waiting | 7 | **3** | Under 1 |
| **The background thread:** eviction and its other jobs | 23–26 | **26–28** | 21–24 |
| Its tasks | 10–11 | **13** | 15–16 |
| Sealing, and its streams' loop | 17–18 | **22–23** | 28–29 |
| TCP | 18–22 | **25–28** | 32–35 |
| Waiting | 23–29 | **10–13** | Under 1 |
| **A server:** answering reads | 11–12 | **12–13** | 14 |
| Its datagrams' system calls | 26–27 | **22–25** | 14–16 |
| Writes, with their TCP | 14 | **17–19** | 25 |
| Waiting | 46–47 | **45** | 44–46 |
| Thousands of requests a second | 308–318 | **235–292** | 142–154 |
| Reads in a request | 6 | **8–10** | 23–24 |
| The median query and the p99, µs | 58–61; 157–158 | **64–80; 175–275** | 134–148; 263–294 |

A query thread that is 97% busy is not full. It spends spare time on shorter turns and smaller requests, which is why it is 93% busy at 9 M/s too.

The kernel's own count agrees. In the 60 s, query threads' cores were 73 to 76% in user code, 18 to 21% in the kernel and 6% in interrupts, with no stolen time.

## Why the slowest queries were slowest

Of queries at 12 M/s, 2.4, 0.5 and 0.7% took over 200 µs. Each is judged by its visit that ended last. Those over 1 ms are left out: 7% of the late ones in the first run, and under 1% in the others.

| Mean µs | Backlog | To the keeper | Gathering | Trip | Running | Back |
|---|---|---|---|---|---|---|
| A timely query | 2–4 | 10–16 | 10–11 | 33–37 | 6–9 | 6–8 |
| A late one | 20–87 | 76–81 | 13–19 | 65–97 | 21–30 | 21–31 |

| Kind | Cause | Percent of late queries |
|---|---|---|
| A slower machine | **Its keeper or its sender was in one step for over 45 µs** | **44, 40, 57** |
| | A slow trip, while some server was in such a step | 2, 6, 3 |
| More work | The keeper's or sender's long step was upkeep | 2, 1, 1 |
| Waiting for others | For its keeper's turn | 15, 9, 14 |
| | A take-back, inferred from a visit that ran at its sender after 100 µs | 7, 16, 8 |
| | A backlog before its start | 16, 6, 4 |
| | A repeated or shared read | 4, 12, 5 |
| | Any other slow trip | 4, 3, 3 |
| | Gathering, running, or the way back | 6, 5, 6 |
| A fault | None was injected | |

- **One keeper ends 40, 34 and 60% of the late queries,** where 14% is even. It had 21, 17 and 24% of the visits, and no keeper had more. At 9 M/s the worst one ends 25 to 32%, and is not the one with the most visits.
- **Long steps take 1.2 to 1.5% of a query thread's time.** The probe cannot tell the machine's gaps from the library's own long steps. A bare spinning core was stopped 440 to 500 times a second, typically for 24 to 45 µs, though on the crowded host.
- **The flush matters less than that.** It takes up to 0.77 s. The last three tenths of each second have 16, 28 and 24% of the late queries, where 30% is even.
- **Bad seconds are spread over the run.** With no probe, 2 of the 40 were among a run's first three. [The cost of the fixes](cost-of-the-fixes-0.8.md) has those runs.

## What to attack first

This was the plan before the speed work. [Its first item was a wrong guess](shared-stops.md), and [speed-0.8](speed-0.8.md) has what came of all three.

1. **A query's dependence on its slowest keeper.** At 9 M/s the p99 is still 158 µs, so less work alone will not bring it to 120. Long steps, waits for a turn and take-backs make 65 to 79% of the late queries, and the way to the keeper grows from 13 µs to 79. Start with the one keeper that ends a third to three fifths of them: find whether its cause is its hot keys or its core. Then try designs in which a query needs fewer cores. Those also attack the 16% that carrying takes.
2. **The price of requests, a third of a query thread at 12 M/s.** A send takes 4.5 to 5.1 µs and a receive 1.6 to 1.8 (derived), against 3.3 to 4.1 and 0.9 to 1.6 bare. So the calls have little to give, and it takes fewer of them, or less than the 2.4 to 3.1 µs of user code around each. Gathering and the trip are also 43 to 48 µs of a timely query, where a bare trip with its injected delay takes 18.
3. **The background thread, for 14 M/s.** It is 87 to 90% busy at 12 M/s and full flat out, where upkeep on query threads has risen from 3% to 8. About half of it seals and sends writes.

Leave the servers, the disk and the phases' tails alone. The load and the check are furthest from their limits, but are no part of the job's number.

## Method

[where-the-time-goes.patch](where-the-time-goes.patch) applies to `84c7ec9a`, and with `--3way` to `7967b69c`. It reads the clock at each change of step, in every thread and server, and takes its judgement of late queries from [late-queries](late-queries.md). It is racy, and must never ship.

```sh
git apply where-the-time-goes.patch    # then build farheap-bench and farheap_cli in build/
g++ -std=c++20 -O2 journal/request-probe.cpp -luring -o request-probe
g++ -std=c++20 -O2 lab_gaps.cpp -o lab-gaps
bash lab.sh job                                           # the four phases, at 12 M/s
RATE=9e6,max bash lab.sh job --seconds 7 --skip-check     # the other two rates
bash lab.sh limits                                        # the bare prices
```

- A round of a thread's loop counts as waiting only if it did nothing at all. So waiting is understated, most of all in the turnover and the check, which run in tasks. Stalls on memory count as computing, since the machine has no hardware counters.
- At 12 M/s a query thread reads the clock 1.2 to 1.7 million times a second for the probe, an *estimated* 3 to 5% of its time. The runs with no probe were on another such machine, half an hour earlier, so they do not measure that cost.

### The series on a crowded host

The first series with the probe met a crowded host, and was made again for that reason. In a 60 s job its virtual CPUs waited 23, 13 and 1.2 s for the host's, against at most 0.1 s in the series above. The bare prices and the RAM job are from this series, so the true limit may be somewhat higher.

| | With the probe | With none |
|---|---|---|
| 12 M/s for 60 s: median, µs | 250, 280, 83 | |
| Its p99, ms | 261, 240, 308 | |
| Its bad seconds | 60, 60, 35 | |
| 12 M/s for 8 s: p99, ms | 31, 209, 105 | 1,265; 45; 53 |
| The same with no flush | 1.3, 26, 54 | 1,319; 105; 181 |
| Flat out for 8 s, M/s | 12.7, 15.6, 16.4 | 11.0, 13.8, 12.9 |

Such a host takes away the spare capacity, and a backlog follows. The series was meant to give the costs of the probe and of the flush, and gives neither.
