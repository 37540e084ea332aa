# Slow servers and hot servers: the leader's part

Nothing here was timed on an idle machine. Unless a pool is named, the figures are simulated time, from `tests/sim/hazards/slow_server_test.cpp`
and `tests/coordinator/load_test.cpp`.

## A server that is slow but alive

Every write waits for both members, so one slow server sets the pace of every heap on it, and it answered often enough
never to be reported. No one observer sees every kind of slowness.

| Kind | Who can see it | How |
|---|---|---|
| A slow link, or stops of 20 ms and more | The owner | Time spent waiting for late answers, against the other servers' |
| Stops of a few milliseconds, a CPU quota, a rival for the core | The server | Time awake less CPU time, which the leader compares with the others' |

Lowering the owner's 20 ms was not tried: a healthy server's write latency passes 2 ms whenever its window is full.

| What to do with it | Verdict |
|---|---|
| Move its shards, as in a drain | It keeps two copies, but stays in the path of every write for the minutes that takes. |
| Oust it, as if it had failed | Chosen. Writes are free of it at once, and its copy is kept until the repair ends. |

The danger is a cascade, in which the repair's load makes the next server slow. So both judgments are relative, one
server in 30 s can be slow, and it is replaced only by a sound one. A server that is stopped for half of every 0.1, 0.4 or
1 s is out within 2 s. Without avoidance the balancer would refill it seconds later, since it is then the emptiest.

## A server that is seldom asked

A wait counted only from the request. A server with few of the writes is first asked well into each stop, so its stops seemed short, and the 2 s held by luck.
A wait now counts from the server's last answer, up to 50 ms before the request. Under steady load the two are the same, so nothing changes there.

In the simulator, with five servers, a write each 10 ms, and one server stopped for half of each 100 ms:

| Rule | Seeds in which it, or the next, stayed too long | Out after, in the median and at the 90th percentile of the rest |
|---|---|---|
| From the request | 13 of 40 | 1.46 s, 1.86 s |
| From up to 20 ms earlier | 7 of 100 | 1.26 s, 1.36 s |
| From up to 50 ms earlier (chosen) | 10 of 300 | 1.26 s, 1.36 s |
| From up to 100 ms earlier | 7 of 200 | 1.26 s, 1.36 s |
| From up to 20 ms earlier, and forgiving a sixth of the time instead of a quarter | 0 of 100 | 1.26 s, 1.26 s |

The last would also oust busy servers that are spared today, and was not tried on a real pool under load. The seeds that still miss were not traced.

## Ousting the last copy that serves reads

Two chaos runs with 2 GiB of data stopped every miss at once, for 6 s and for 10 s, during a repair. Reads came back in waves, so the
first guesses were all in the client: retry back-off, streams stuck behind writes, no room for answers, a resize of the index. No `put`
had stalled, which ruled out the last two. The second run's log gave the cause: its stall began 50 ms after the repair's source was called
slow. The first run's log had no such line, but its source was still being avoided, and then a verdict is not logged again.

Being the only source makes a server slow. It was ousted because the copies that remained added up to a whole one: the
first ousted server, which had come back, and the filling member. That keeps the data, but neither serves reads. Each wave was some shards' fills ending.

Now a report of slowness is ignored while the server takes part in one of the heap's repairs. And the last member that serves reads stays, unless it is
gone or a client cannot reach it. That also covers one that only the coordinator cannot hear:
the fill goes on from the ousted copy, and the member leaves when that ends. The cost is that writes keep the slow server's pace until then.
If that member dies, reads go [through the filling one](ousted-copies.md).

To force it, a pool of four held 256 MiB, and repairs were slowed by 300 ms between servers. One server was cut from the coordinator for 3.5 s, and then
a source of its repair got the second fault. These are single runs on a busy machine.

| Second fault | Shards with no readable member, before | Longest miss, before | After |
|---|---|---|---|
| 40 ms more to the owner | 16 | 10 s, the deadline | 84 ms |
| Cut from the coordinator | 15 | 10 s, the deadline | 40 ms |

## Hot is not slow

In a ramp to flat out, a sound server was called slow. Its log does not say who judged it, but an owner's report would explain it: reads go before
writes, so a saturated server answers its streams late, and the others do not. Ousting it adds a repair to the overload. Such a report is now ignored while the
server is over 80% busy and has had its cores for 2 s. One that is stopped half of the time is busy too, but starved. This is tested in the model only.

## A hot server

Swapping only the hot server's shards is the obvious step, and it is wrong in a large pool. Their second copies lie on four
other servers, so the heap would read from seven, and lose its shared packets. Swapping all 64 shards moves the heap's
reads from one set of four to the other.

Servers count packets and objects for each heap, which costs one atomic addition a packet. The first version turned those
counts into cores with fixed costs. On a machine half as fast, each swap would have moved twice what the leader thought,
and the load would have gone to and fro. The counts now only share out the busy time that was measured, which errs toward moving
too little.

In the model, 100 heaps that want 1.3 times one server of four leave no server over 0.9 after 1 s, and none over 0.75 after 3.
That is slower than the readers' own steering, and is meant for the heaps whose packets steering would split.

### On a running pool

`hot-server --clients 8 --objects 8 --workers 1 --second-workers 1 --cores 8 --background-cores 3 --data 64MiB --writes 0.02 --seconds 2` has heaps whose misses share packets,
so steering leaves them until a queue forms. One run each, on half of a busy machine:

| Further options | Each server's busy share | p99, µs |
|---|---|---|
| `--rate 1.2e5` | 83%, 43% | 543 |
| With `--rebalance` | 71%, 54% | 305 |
| `--rate 1.6e5 --spare-servers 2` | 84%, 73%, 0, 0 | 485 |
| With `--rebalance --warm-up 14`: 2 rounds of swaps, then 4 moves | 41%, 44%, 47%, 58% | 165 |

Two servers cannot both be half busy on the two cores that a test may have. A fault rule that burns time for each request was rejected on paper: the leader believes at most four times its
own estimate of a read, so it would have moved everything. The threshold became a setting instead, and the test runs at 2%. That same bound showed that the
estimate ignored a reply's bytes, which it now counts.

## The main job's own server was judged slow

In 60 s runs at 9 M/s on a slow machine, the program fell three seconds behind, where 202fcf5 fell 0.1 s behind. The pool's memory was up by a seventh, which gave it away. With the coordinator's log kept,
five of six runs that offered 11 M/s had a slow verdict, with no fault at all. The repair then took the rate down to 8.9 M/s, and hot swaps followed for as long as the run lasted.

When writes are the limit, the whole outbox queues at the busiest server, so its answers are always far later than the others'. The rule above should have spared it. Our reading is that it never reported 80%:
a worker that is behind on writes looks for reads every 4 µs, and a look that finds none is not counted as busy. The mark is now 55%. On another idle machine, three processes that offered 12 M/s for 8 s and then ran flat out had no verdict, and nor had three minutes at 7 M/s. That machine was faster and the overloads shorter, so it is not proof. The price is that a server behind a slow link
is not replaced while other clients keep it that busy.

## A second slow server

Only one server in 30 s could count as slow, so a second slow link held flushes for 10.6 s in one recorded history. The limit was against a cascade, and what tells a cascade
from a second fault is that a repair's load passes. So a second server's reports, and those of one that is being filled, are believed once they have lasted a second. At most two servers in 30 s, or an
eighth of the pool, are. The first try let a run of reports end after a gap of 1 s, and so never believed in a server that is stopped for half of each second: an owner reports only when a late answer comes.

A repair's source still cannot count as slow. It is those shards' last member that serves reads, so writes keep its pace until the repair ends.
