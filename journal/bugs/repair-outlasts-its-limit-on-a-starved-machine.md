# A repair outlasts its test's limit on a starved machine

**How it shows.** `Chaos.ReadThroughRepairHasNoViolation` failed once under TSan: "hang: the pool did not return to two copies: no coordinator gave an answer".
The machine's load was 140, and CI had about a third of its cores. The killed server rejoined, and no poll found the pool whole in the next 90 s. There was no other violation.

**Verdict.** Most likely a lack of CPU, but that is not proven: the failure did not repeat, and the failed run kept no status. In ten starved runs no repair was stuck, and the slowest two took 79 and 82 s of the 90.
Neither the product nor the test has changed.

## The runs

Each used the failed run's own TSan binaries and command, with the whole pool and its client confined as the table says:

```sh
farheap-chaos --seed 3 --seconds 1 --rate 2000 --clients 1 --only map --scenario read-through-repair \
  --servers 3 --bulk 64MiB --bulk-rate 20000 --bulk-threads 1
```

A release build's `farheap status --json` was logged every 2 to 3 s. The machine's load was 110 to 165 and the cores were shared, so each share is an upper bound. Fractions of a core are a cgroup's quota.
"Loading" runs from the leader's election to the kill, and is the only measure of speed that the failed run also has. "Whole" runs from the rejoin to the first healthy status.
The failed run's leader had avoided a server as slow before the kill. To match that, runs 7 to 10 stopped one server for 200 ms in every 250 during the loading, for 2 to 4 s, until it was avoided.

| Run | CPU | Avoided before the kill | Loading, s | Copied, MB | MB/s | Swaps until whole | Whole, s |
|---|---|---|---|---|---|---|---|
| Failed | unknown | yes | 47 | | | 44 in 89 s | **not in 90** |
| 1 | one core | no | 25 | 99 | 2.5 | 13 | 35 |
| 2 | one core | no | 32 | 102 | 2.9 | 12 | 33 |
| 3 | half a core | no | 57 | 83 | 1.0 | 35 | **79** |
| 4 | half a core | no | 53 | 84 | 1.0 | 16 | **82** |
| 5 | one core, with 6 busy loops | no | 75 | 99 | 2.2 | 13 | 41 |
| 6 | 0.4 of a core | yes, unprompted | 57 | 84 | 1.3 | 23 | 58 |
| 7 | two cores, shared with run 8 and 12 busy loops | yes | 70 | 86 | 2.1 | 11 | 38 |
| 8 | the same | yes | 73 | 91 | 1.8 | 12 | 46 |
| 9 | half a core | yes | 61 | 88 | 1.6 | 0 | 52 |
| 10 | half a core | yes | 56 | 105 | 1.9 | 13 | 51 |

All ten ended with no violation. In runs 3 to 10 the quota or the busy loops were removed after the pool was whole, to shorten the final audit.

## What could have held it back

| Suspect | Finding |
|---|---|
| A stuck repair | The bytes repaired grew between every two polls, in all ten runs. The bytes left rose by more than 0.1 MB only when more shards were given to the returned server. |
| Pages that time out and start again | A timeout repeats one page, since a fill keeps its place. Each run copied 83 to 105 MB, where one copy of the heap is 82 MB and the paused server must be caught up too. |
| The pace beside reads | Its longest rest, 20 ms for a page of 256 KiB, allows each worker 13 MB/s, and whole pools made 1 to 3. Runs 3, 4 and 6 used up their quota in over 99% of its periods. A busy worker also keeps only one page in flight, and what that costs was not measured apart. |
| The load spreader's swaps | It swaps only shards that are at rest, so it restarts no fill. Runs 3 and 4 took the same time with 35 and 16 swaps, and so did runs 9 and 10 with 0 and 13. |
| The handshake's time limit | It is 10 s, and no log of the failed run shows it. Each warning there is of a peer that hung up, as a status call does to the standby once the leader has answered. |
| A server avoided before the kill | It did not lengthen the repair (runs 6 to 10). |
| A server avoided afterwards | **This can add to the wait.** In runs 3, 4, 5 and 10 the leader judged a starved server slow 8 to 17 s after the pool was whole. It replaced that server's copies, and about 40 shards were degraded for another 15 to 20 s. The test had seen a healthy status by then. |

Starvation also makes the status itself flicker. A shard counts as degraded while a member's heartbeat is late or a client complains of it, and single polls showed all 64 degraded before any fault.

## What is not explained

The failed run loaded a little faster than runs 3 and 4, and the load on the machine may have changed after that.
Its returned server had a complete shard within 16 s, since the leader swapped one then. The first such swap came after 20 s or more here, and after 77 and 97 s in runs 3 and 4.
So its first repair may have been further along than theirs, and the rest of the 90 s may have gone to the flicker or to slow polls.
Its leader also judged a server slow 2.5 s before the limit, which can have cost only the last polls. The logs cannot tell these apart.

The message hides the evidence. `LocalCluster::wait_until` prints the last status only if its last poll is answered, and that poll may have just 1 s.
If it kept the last status that it got, the next such failure would show the bytes left.
