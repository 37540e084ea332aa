# A worker's last long steps

## The problem

[Three steps were unbounded](server-steps.md#still-unbounded), and `hot-server --rate 7e5` has a p99 of 161 to 201 µs, where 150 is wanted.

One run of 1,000 clients on two workers, at 100,000 requests a second, was sampled at 5 kHz, and each gap in a worker's looks for reads was matched with its samples. A gap with no samples is the host's. The machine was shared (AMD family 25), and its host crowded.

## The steps

| Step | Finding | Change |
|---|---|---|
| The stop of 5 ms after a load | A gap of 3.2 ms had the kernel's keepalive timers in it, and their samples came in bursts at multiples of 2.05 s. A timer of 30 s has that grain, so connections that opened together are probed together. That the earlier stops had this cause is inferred. | A connection's idle time is 12 to 30 s, by its descriptor. |
| The same, as we had guessed | No gap showed `malloc` giving memory back. The load was slow, which would have spread that out. | None |
| Gaps of 7 to 8 ms in the load | A worker with no readers touches a huge page, which the host has never backed. | None. With readers it touches small ones. |
| Handshakes | From reading: an accepted connection had no look for reads until it was open, so one turn could take sixteen handshakes in a row. | It looks between their steps. |
| A repair's page | It searched the shard's whole tail in one step. | It looks for reads every 128 entries. They take no lock, but another worker's writes to that shard wait that much longer. |

[keepalive-probe.cpp](keepalive-probe.cpp), with 1,000 connections on one core, made 1,000 probes in one stop of 3.9 ms. With times of 10 to 30 s it made 16 bursts, of at most 113 probes. The longest took 9.8 ms, presumably the host's, and the next 1.8.
The cost is about 1.5 times as many probes. A vanished host's idle connection ends after 42 to 60 s, where it was 60.

The other two changes have tests that count the looks, and were not timed. **One handshake's own step still takes over 200 µs.** At three a second that is under 0.1% of a worker's time, so it was left.

## The lookup

**It was not shortened, and the goal is missed.** None of the steps above is common enough to move a p99, and the full scenario needs 31 cores, so it was not run there.
On an idle machine, runs of 10 s had a p99 of 193 µs in the laboratory, and [176, 158 and 159](speed-0.8.md) with the code that was kept.

| Of a request, in that profile | µs |
|---|---|
| Sending | 7.3 |
| Finding its channel, and fetching that one's keys and heap | 1.0 |
| Its shard | 0.4 |
| Its table | 0.8 |
| Its leaf and object | 0.6 |

In the last four rows, about half of the samples are on the prefetch instructions themselves, and not on the loads that follow. That fits walks of the page tables, and it is so in the store's huge pages too. So the host presumably maps small pages, which would explain why [huge pages for `malloc` gained nothing](server-steps.md#a-thousand-clients).
A request touches about twelve pages. A hint in the shard could skip the table for a shard with one leaf, for an estimated 3% of a request. That would serve little but this benchmark, so it was not built.
