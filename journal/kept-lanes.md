# Reads on the keepers' sockets

## The problem

All busy threads shared one socket for each server, and a link's *attendant* was whichever core had last served it. With partitions that is
the wrong core: the keeper makes the misses and uses the objects. A thread that stopped inside a send or a receive also held up every read of that server.

Figures are from the main job on a shared 32-core virtual machine, while the rest of the runtime was being rebuilt. Separate runs of one binary differed by a quarter in rate,
and from 183 to 259 µs in their p99. So most variants were switched every 23 ms inside one run of 3 s, and are medians of those windows. Under 2% is noise.

## What a miss costs

Timed inside the client, flat out, with a lane for each keeper and about 20 reads in a request:

| | For a request | For a miss |
|---|---|---|
| Sealing and sending | 5.4 µs | 270 ns |
| Receiving and opening | 3.3 µs | 165 ns |
| Checking and installing | 3.9 µs | 195 ns |

Starting a fetch adds about 100 ns, by the profile. The aim was 450 ns in all, and this is about 730, or 550 with two keepers on a lane.
No kernel function has 1% of the profile, so only fewer requests help. Flat out, one look in 10 to 20 finds nothing.

## Each change

| Change | Gain | |
|---|---|---|
| A lane for each keeper, for tasks too | None: four servers got eight streams of requests | The base for the rest |
| Tasks' reads of two partitions with one server share a lane | 10.4 and 9.9 M/s, against 9.6 and 9.3, in alternate runs | Kept |
| The same for a pipeline, served by one of the two keepers | −1%, and 12 to 15 µs more for a query | Dropped |
| The same, served by whichever comes first | 0 to +2%, and +5% at Zipf 0.8. At 11 M/s, 9.2 and 12.3% of queries over 200 µs, against 14.8 and 15.5. | Kept |
| Both serve it among tasks too | −4 to −5%, and 11 µs less for a query flat out | Committed, and then removed |
| A late keeper's lane keeps taking reads, where each thread had used its own | Requests of under three reads fell from 11 to 4%, or from 24 to 14% with tasks | Kept |
| Gathering for 30 or 60 µs, in place of 40 | −1% and +1%. With tasks, −4% for 30. | Left at 40 |
| Hedging after about 70 or 90 µs, in place of 150 | Nothing | Dropped |
| A second exchange in each turn; no upkeep in a turn that had a reply | Better in one run at 11 M/s, and worse in the next | Dropped |

These were not timed apart: one reference for a fetch, with no locked instruction unless it is hedged; copying a dozen objects before locking any slot; and
passing by links that have been idle for 1 ms.

**A wrong guess** was that a fetch's size and its atomics were the cost. Copies of reads in the requests, with a generation in place of reference counts,
were designed and not built. System calls turned out to be three fifths of a miss.

**A slip.** A thread with many links gathers for longer, and at first any link that had just sent counted. Now only those that send often do. Scans also stopped giving way,
since their link no longer saw the ordinary reads.

## Round a stopped thread

A keeper that has stopped outside its lane is easy: others serve the lane. For one that has stopped inside, there were four designs.

| Design | Verdict |
|---|---|
| Send outside the lock, and keep a request until it is installed | Leaves the moments in which a read is only on the thread's stack |
| A stand-in searches the pool of fetches | 8,192 cache lines for each false alarm |
| A ring of each lane's recent reads | A second record of every miss, and it repeats reads that nobody waits for |
| **The waiter takes the slot over, as a write does, and asks again** | It has the key, and the rule that makes a late reply harmless is already there. |

Locks show when they were taken, so a waiter restarts a fetch only if a holder is stuck, and never because a server is slow. That, and the limit of three restarts, keep a slow host from causing a storm.
That was too little for a thread that stays stopped. Passing stalls could use up the three restarts, and a read that was spilled or repeated sits on a link that its own lane does not show.
Its waiters then timed out, as `StoppedReader` did once under ThreadSanitizer. So a lock that has been held for 100 ms, in any lane, now restarts any awaited fetch of that age, however often, with a pause that grows fourfold.
`StoppedReaders` forces the first cause. The second was found only by reading.
The first version still queued new reads on the stuck link, until its inboxes were full and the caller blocked. `StoppedReader` found that.

A thread that stops between claiming a slot and queueing its read still holds up that one object. One that stops with an index bucket locked holds up that bucket.

## What makes the tail

At 10 to 12 M/s a read gathers for 23 to 28 µs, and its trip takes 33 to 45. These are what is left:

- A keeper's turns. Even at 11 M/s the eight keepers have about 40,000 gaps of over 25 µs a second, and an eighth of those are over 60.
- From 0.2 to 0.6% of requests are more than 120 µs late at the server, and a query has three misses. In the benchmark etcd and the coordinator share the servers' cores,
  and woke about 750 times a second. `perf record -e dummy --switch-events` shows that at no cost.
