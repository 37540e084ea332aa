# What a request costs, and how many servers to ask

## The problem

A miss cost the client about 490 ns between its fetch and its answer, which was a sixth of the main job's profile. The aim was 250. Four of the eight servers took all the reads, and
two keepers shared each socket. The prototype had a server and a socket for each core, so that looked like the cause.

Figures are from a shared Zen 5 virtual machine, while the rest of the runtime was changing. Unless a row says otherwise, variants were switched at random every 8 ms inside one run
of 2 to 8 s. About 1% is noise. "Late" is the share of queries over 200 µs.

## The system calls

A bare pair of UDP sockets, with no library, a request of 400 B and a reply of 7,000 B in one train. These are medians, on two pairs of cores.

| Call | µs |
|---|---|
| The client's `send` | 2.8 to 4.3 |
| A second one at once | 2.9 to 4.1 |
| In a tight loop, to its own socket | 3.4 |
| The client's `recv`, or `recvmmsg` | 0.7 to 2.0 |
| The server's `recv` | 0.5 to 1.4 |
| The server's send. A connected socket saved about 0.3. | 3.9 to 5.5 |

**A wrong guess** was that a send is dear because its code is cold, or because the server polls. It costs the same when hot, and with nobody polling. `SO_NO_CHECK` changed nothing.

farheap and the prototype make the same calls: one send on a connected socket and one receive for each request, with GSO and GRO for the reply. Flat out, a quarter to a half as many
looks again find nothing, at 1.5 µs each. farheap seals a whole reply at once, and pays one more copy for it, of about 8 ns an object. So only fewer requests make the kernel's part smaller.

## A server for each keeper

Commit 670fd23c shares the shards evenly over the servers of both copies, whenever there are as many keepers as servers. It is all in the client, so it works for heaps that exist. c3734f19 removes it.

| Flat out, M/s | Four servers | Eight |
|---|---|---|
| Pipelines on eight threads, three runs | 15.5, 18.3, 18.7 | 15.1, 18.0, 18.6 |
| Pipelines on seven | 16.9 | 15.9 |
| Tasks, three runs | 14.3, 14.0, 15.8 | 12.9, 12.5, 14.2 |
| `flat`; `all-writes`, at half size | 7.2; 5.0 | 6.8; 4.5 |
| Values of 2 KiB, at half size: tasks; pipelines | 3.9; 4.3 | 3.3; 4.1 |
| Reads in a request; its trip, µs | 41 to 51; 34 to 36 | 22 to 28; 28 to 32 |

At fixed rates a query's mean was within 3 µs for eight pipelines, 28 µs longer for seven, and 4 to 9 µs longer for tasks. Sharing nothing saves about what twice the requests cost, at best. A reply also waits longer for one keeper's turn than for the
first of two: 8 to 10 µs against 5, at 10 M/s. The four servers were not the limit. Eight would be worth another try once requests are full, at 77 short keys.

## Where a trip's time goes

At 12 M/s with pipelines, before the changes below, by the kernel's stamps on replies:

| µs | Median | p90 | p99 |
|---|---|---|---|
| The oldest read gathers | 42 | 51 | 82 |
| From the send until the reply is in the socket | 24 | 31 | 74 |
| The reply waits for a turn | 3 | 10 | 27 |
| It is received, checked and installed | 8 | 11 | 16 |

Ten of the 24 are injected, and about nine are the two sends. **Another wrong guess** was that reads queue behind writes. A probe listed each of a worker's gaps of over 14 µs between looks:

| Where | Median, µs | Share of the worker's time |
|---|---|---|
| In its idle loop, so presumably a timer tick or the host | 41 | 1.8% |
| Receiving or acknowledging a stream | 16 | 1.3% |
| Applying writes | 17 | 0.6% |
| Preempted. Five in six of all gaps over 100 µs were these. | 51 | 0.4% |

So the server's tail is not its own, and gathering is the part that can be cut.

## Each change

| Change | Gain | |
|---|---|---|
| A pipeline's reads gather for two of its turns, from 20 to 56 µs, in place of 48 | 8 µs off a query at 14 M/s, and +1% flat out | Kept |
| A fixed 32 µs | 9 µs at 13 M/s, and −1% flat out | Dropped |
| A turn's reads are queued under one lock | +1% | Kept |
| A request is full at 64 reads, in place of 32 | 0 to +1% | Kept |
| Requests behind an overdue one are hedged with it | With each server stopped for 400 µs 50 times a second, 4.4% of tasks' queries late against 5.7% | Kept |
| A lane is avoided [whoever has stopped in it](bugs/stopped-partner-holds-up-a-lane.md) | With a thread stopped for 2 ms 43 times a second, 2.6% of pipelines' queries late against 5.2%, and 2.1% of tasks' against 2.7% | Kept |
| The replies that one stall held up count as one slow trip | Within noise. A log of slow reads had shown one stall take the mean trip from 110 to 683 µs, which puts off hedges and starts steering. | Kept |
| Hedging 40 to 60 µs sooner | Within noise either way, with or without those stalls | Dropped |
| Sending before receiving; all links sending at the same instants; 32 answers at once, in place of 12 | Nothing | Dropped |
| Tasks gather for up to 64 µs | +1% flat out, and 5 µs more at 11 M/s | Dropped |
| Both partners serve a lane among tasks | −7% | Dropped again |

These were found in profiles, and not timed apart:

- A lane that had once hedged walked up to eight dozing links, four times in a turn. It now has a bit for each.
- Both partners wrote the shared lane's pulse. Now each writes its own, and names the lanes that it serves.
- Every sixteenth read overflowed its inbox and took the link's lock, and a request of over 32 reads allocated.
- Each answer was built on the stack and copied, which stalled on the stores just made.
- While a lane was stuck, each thread opened links of its own. Now they all take the next lane.
- After a failure, one partition had a quarter of the shards. A server now gets partitions in proportion to its shards.

## Idle threads and a busy server

Threads with time to spare sent every read at once, however busy the server. Now a thread with two or more waiting tasks gathers for the next 50 ms when a reply says that its server is 60% busy,
if that link is not a kept one and has under 1.5 reads in a request.
Plain threads never do. Two runs each, in turn, with the first version of that rule, of `hot-server --clients 2 --cores 10 --rate 2.2e5 --workers 1 --second-workers 1 --background-cores 2 --data 256MiB`:

| | At once | Gathered |
|---|---|---|
| Datagrams a second | 207,000; 213,000 | 72,000; 72,000 |
| Busy cores, of both servers | 1.54; 1.46 | 0.67; 0.66 |
| The clients' median, µs | 27; 23 | 37; 36 |
| Their p99 | 154; 147 | 139; 91 |

That version took 50%, 250 ms and any link. It also caught the main job on two servers, whose requests already had three reads. That saved no packets, and took the median at 2 M/s from 32 to 52 µs.
Raising the level did not help. Nor did counting reads alone, probably because little-used kept links held the rule on. As it is now, that median was 41 and 34 µs, and one run of the table's case had 0.67 cores and a p99 of 92 µs.

## A server of many heaps

With 1,000 heaps, a request keeps a worker busy for 10 µs. By its profile, the send takes 4.9, finding the object 1.5, and finding the channel 0.5. The object is four or five cache misses away. Overlapping one more
of them would save about 3% of a request, and was not built.

In `server-cores` at half size, one worker is always saturated, and the other often is not. So an idle worker was made to stand in at once for one that is 85% busy, in "Let an idle worker answer at once
for an overworked one". In five alternate runs each, the server took 92, 63, 104, 110 and 43% of the offered writes, against 89, 96, 100, 74 and 71% without. The next commit removes it.

## What a miss costs now

**The aim is missed.** By profiles of pipelines flat out on eight threads, at 14 to 15 M/s, a miss still costs about 490 ns. Those two are an hour apart, on a host whose speed drifts by a fifth.

| | ns |
|---|---|
| The send; the receive | 135; 95 |
| Opening, joining and sealing; the checksum | 50; 35 |
| The reader | 175 |

The reader's part is spread over some thirty functions, with none over 25 ns. Its hottest instructions read or lock lines that another keeper wrote.
