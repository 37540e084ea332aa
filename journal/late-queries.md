# What makes a query late

## The problem

On an idle Zen 3 virtual machine, the main job makes 17 M/s flat out. At 12 M/s its median is 70 µs and its p99 is 212 to 224, against a budget of 200. Its constants had been tuned on a faster Zen 5.

**Nothing was changed, and 12 M/s is still missed.** Most late queries follow a gap in which the machine stops a core. No constant of the read path is worth moving. One change to eviction takes away about a tenth of them, and has a price that was not measured.

## The method

[late-queries.patch](late-queries.patch) is a laboratory, made against "Count an entry in the reserve as kept, and record one more failure run". Later commits need a small merge. It is racy, and must never ship.

```sh
git apply late-queries.patch    # in a checkout of that commit; then build farheap-bench and farheap_cli
export LAB=gather=36:22:50,press=0:3/s LAB_OUT=/tmp/run1
taskset -c 8-31 build/bin/farheap-bench main-job --seconds 20 --skip-check --rate 12e6
cat /tmp/run1.causes; python3 lab.py /tmp/run*.slots
```

- Each visit carries back when it was collected, asked for, answered and ended. A query is judged by the visit that ended last. Each thread lists its steps of over 45 µs.
- Every knob is drawn anew, apart from the others, each 17 ms, or each second with `/s`. So one run tries twenty knobs, and `lab.py` fits their effects. A slot that begins behind a backlog is left out.
- The host's speed drifts, so the rate is 12/17 of what a probe makes flat out, and at most 12 M/s. A first series without that fell behind in all six runs, on a host so crowded that it made 7 to 9 M/s. It told nothing.
- Flat out, the laboratory made 16.4, 15.7 and 17.2 M/s, in turn with 16.9, 15.5 and 17.3 without it. Its cost in latency was not measured. Drawing a knob against itself gave a difference of 2% at most.

## The causes

In percent of the late queries that took under 1 ms. Those over 1 ms were at most 4%. Each cell is the range over the runs.

| | Six runs at 11.1 to 12.0 M/s, with series C's knobs | Two at 8.5 and 9.3 on a slower host, with none |
|---|---|---|
| Queries that were late, % of all | 1.6 to 3.7 | 1.6, 2.1 |
| p99, µs | 220 to 276 | 219, 228 |
| **The keeper or the sender was in one step for over 45 µs** | **42 to 51** | **58, 62** |
| The same, in upkeep | 4 to 6 | 2, 2 |
| A slow round trip, which includes the keeper's delay in looking | 15 to 19 | 15, 16 |
| Waiting for turns, on the way to the keeper | 7 to 12 | 7, 7 |
| Gathering | 6 to 8 | 5, 4 |
| A backlog before the start | 5 to 8 | 2, 2 |
| A take-back, inferred from a visit that ran at its sender after 100 µs | 3 to 7 | 8, 4 |
| Running after the reply, and the way back | 2 to 4 | 2, 2 |
| A repeated or shared read | 0 to 2 | 0, 0 |

A third run with no knobs, of 12 s at 9.5 M/s, was worse: 4.9% were late, and its p99 was 334 µs. There 37% followed a long step, 6% upkeep, and 27% a slow trip.

| Mean µs of the last visit, in the six runs | Backlog | To the keeper | Gathering | Trip | Running | Back |
|---|---|---|---|---|---|---|
| A timely query | 2 to 3 | 12 to 15 | 10 to 11 | 37 to 39 | 9 to 11 | 7 to 9 |
| A late one | 25 to 42 | 54 to 64 | 29 to 31 | 74 to 96 | 28 to 31 | 23 to 28 |

**The long steps are the machine's.** Every kind of step but upkeep spends the same 1.3 to 2% of its time in them. A bare spinning core (`lab_gaps.cpp`) is stopped 257 times a second at the guest's tick, for a median of 26 to 39 µs.
It is stopped 185 more times, for 31 to 35 µs with a p99 of 125. That is about 1.5% of the time, and a query needs about six keepers and three servers.

Of late queries, 39 to 68% were due in the millisecond around the guest's tick. Another peak moves from run to run, and is presumably the host's tick. The quietest eighth of the 4 ms has 3 to 5% of them.
So with no gaps an estimated 0.5 to 1.2% of queries would be late. **The gaps only start the trouble.** A late query is slow at every stage, because turns of 20 µs grow while the threads catch up.

**The flush makes about a third of the late queries,** across all those rows. Each of a second's first seven tenths has about 11% of them, and each of the last three 7%. Flushes took up to 720 to 750 ms, so they lag their schedule.

A query thread spends 19% of its time sending 36,000 to 39,000 requests a second, at 5 µs each, and 21% looking for replies and taking them in. Visits take 30%, the rings 11%, and upkeep 2 to 4%. The rest is the benchmark and the hearing of outcomes.
A request has 8 reads, and servers say that they are 45% busy. Only 6 to 24 requests a second are given up as late.

## The variants

*Late* is the change in the share of queries over 200 µs, as 100 times the logarithm of the ratio, so −10 is a tenth fewer. *Mean* is in µs, with each query clipped at 250. Standard errors are 2 to 3, and 0.5 µs. They are too small for knobs that change each second.

Series A is four runs at 8.4 to 9.4 M/s, B four at 9.2 to 10.3, and C six at 11.1 to 12.0. Each figure is an average over the other knobs of its series, some of which did harm.

| Knob | Today | Variant | Series | Late | Mean |
|---|---|---|---|---|---|
| **`press`: query threads evict from a higher pressure** | | +2 | A | −6 | −2.2 |
| | | +1; +3 | B | −16; −25 | −3.6; −6.0 |
| | | **+3, for whole seconds** | C | **−11** | −1.2 |
| `nosend`: idle query threads send no writes until writers wait | | | A; B | −4; −4 | −0.9; −1.2 |
| `fpress`: they join the flush from a higher pressure | | +2 | B | +1 | +0.3 |
| `uprest`: their rest after upkeep | | ×3 | A | −1 | +0.2 |
| `sched`: the flush's schedule, by whole seconds | 680 ms | 820 | A | +2 | +0.3 |
| `fsteps`: steps in the flush's burst | 8 | 2 | A | −1 | −0.4 |
| `slice`: a slice of a batch of writes | 252 KiB | 63 | A | +2 | +0.5 |
| `swork`: a server's work between reads | 15 µs | 4 | A | +1 | +0.2 |
| `four`: servers that are read, by whole seconds | 7 | 4 | One run | +67 | +17.6 |
| `gather`: the longest gathering | 36 µs | 22; 50 | A | −3; −6 | +0.2; −0.3 |
| | | 56 | B | +3 | +1.8 |
| | | 28 | C | −2 | −0.4 |
| `least`: the shortest | 20 µs | 8; 36 | A; B | −1; +3 | −0.3; +1.4 |
| `busy`: gathering for a server that is this busy | 30% | 15; never | A | +2; +4 | +2.3; +1.7 |
| `early`: sending before the hits, if this nearly due | 25% | 0; 60 | A | +2; +9 | +1.8; +1.9 |
| | | 10; 40 | B; C | +6; +1 | +2.8; −0.8 |
| `idle`: idleness before a send | 4 µs | 1; 12 | A | +2; +2 | +0.3; +0.7 |
| `trip`: the first look, as a share of the fastest trip | 75% | 100 | A | −7 | −0.5 |
| | | 100; 130 | B | +7; +6 | +2.3; +2.8 |
| | | 50 | C | +2 | +0.1 |
| `gap`: looks for a reply in one trip | 8 | 4; 16 | B | −2; 0 | −0.4; −0.5 |
| `slack`: the wait before a repeat, beyond two trips | 80 µs | 35; 160 | A | +7; −5 | +0.5; −0.8 |
| | | 200 | B | +3 | +0.6 |
| `grow`: growth of a late link's rest | ×4 | ×1 | A; B | +3; −3 | +0.5; −0.7 |
| `late`: the take-back | 120 µs | 70; 250 | A | +89; −3 | +13.7; +0.3 |
| | | 180 | B | +2 | +0.1 |
| `look`: between looks at the roster | 32 µs | 64 | A | +34 | +5.2 |
| | | 16; 48 | B | 0; −3 | +0.4; +0.1 |
| `lines`: collected from one sender in a turn | 32 | 10; 96 | A; B | +7; −2 | +1.3; −0.5 |
| `recv1`: also receiving before the first visits | | | A | +10 | +4.0 |
| `coll2`: also collecting before the second visits | | | A | +47 | +9.2 |
| `skip`: collecting at most every | | 8 µs; 16 | B | +8; +24 | +1.8; +6.8 |
| `hold`: dispatching at most every | | 8 µs; 16 | B | +9; +29 | +3.0; +7.8 |
| `once`: sending outcomes once in a turn, not twice | | | B | 0 | +0.2 |
| `pre`: no loading of the rings at a turn's end | | | B | +4 | +1.0 |

In short slots, `press` looks better than it is, since it leaves its eviction to the next slot. By whole seconds it gained in six runs of six: −8, −10, −32, −4, −6 and −11. It gives away room that is kept for hiccups, and no companion or fault test was run with it.
`trip` and `slack` changed sign between series, so they show nothing. The run with `four` fell behind, with a p99 of 24 ms.

The size of a batch of writes and the limit on a request's reads were not varied. Requests are an eighth of that limit.

## Wrong guesses

- That constants tuned on the faster machine would be wrong on this one. Nearly every move was neutral or worse.
- That repeats, or a take-back that comes sooner, could go round a stall. Most gaps are shorter than any safe timeout, and the tick stops the other copy too.
- That since a second look at the rings costs 9 µs, fewer looks would gain. They lose as much.

## What to build next

[turns](turns.md) has what became of 4 and 5. The late share must fall by two fifths to three quarters. The gains here are estimates, but for the second.

| | Change | Why | Gain |
|---|---|---|---|
| 1 | Make a request cheaper for its keeper: one call that both sends and receives, a look that needs no system call (io_uring's completion ring), or sockets that bypass the stack | Sending and receiving take up to 40% of a keeper's time, and its spare share sets both a turn's length and how soon it catches up after a gap. Time an empty look and a full one apart first. | The only one that may suffice alone. On a host that made 17 M/s, going from 12 to 10 took about 35 µs off the p99. |
| 2 | Keep eviction off query threads: raise `kIdleThreadsHelp` and `kBusyThreadsHelp` for eviction, and add as much room above them. Take `nosend` with it. | Upkeep is the one step whose long stretches are ours. | A tenth, and 4% more. Check `write-bursts`, `all-writes` and the budget's tests. |
| 3 | Find what the flush costs a query | It makes a third of the late ones, and neither its schedule, its burst, its slices nor a server's steps changed that. The suspects are a full background thread, and lines that it takes from keepers. Start with `no-flush` in the laboratory, and with that thread's busy share. | Up to a third |
| 4 | In a long turn, start all misses and take in replies between groups of hits | After a gap, a reply waits behind the whole backlog of hits. Doing so in every turn loses, so do it only past some number of visits. | Unknown. The trip and the run are 55 to 80 µs of a late query's excess. |
| 5 | Relieve the keeper of the hottest keys | One keeper of seven ends 21 to 26% of the late queries, where 14% is even. Weights follow the mean turn, and not the slowest. | Up to a tenth |
| 6 | Measure on a host with no tick on the job's cores (`nohz_full`) | It would tell the library's tail from the machine's. It is no change to the job. | A half to three quarters |
