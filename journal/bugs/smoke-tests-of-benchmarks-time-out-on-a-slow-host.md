# Smoke tests of benchmarks time out on a slow host

**Found by** CI, on a host two to three times slower than usual: `Bench.Features` and `Bench.Shapes_unfollowed` failed. Their output was lost, so the causes there are inferred. `Bench.Chase` had once reached its 600 s under TSan too.

**How it showed.** Under TSan, on three crowded cores, `shapes` had not begun its run of 0.2 s after 215 s, and `features` was still in its second group of five after 225 s. Both were then stopped.

**Cause.** Work that the tests' small sizes did not shrink.

| Where | The work |
|---|---|
| Every warm-up | It ran until a count of misses. `unfollowed` needs 131,072, and under TSan it had about 300 a second. |
| `features` | Each row repeated its call 400,000 times at any `--scale`, which took 2 to 4 s. |
| `full-pool` | Its last check read every key, one round trip after another. |

**Fix.** The tests pass `--longest-warm-up 3s`. Their loads still turn local memory over, and their last checks are as they were. `features` scales its repeats when `--scale` is below 1, and runs as three tests. `full-pool` checks every key in batches. At the benchmarks' own sizes no timed work changes. The last line that a failed run prints is its reason, and the pool's logs no longer bury a sanitizer's report.

From reading, `hot-server --moves` could also fail if one late report of load sent nearly every heap to one server. Splits of 6 to 14 were seen. Heaps now prefer each server in turn.

**Test.** Under TSan, three at a time on three cores, one run each:

| `Shapes_unfollowed` | `Chase` | `FullPool` | `HotSetMoves` | `MainJobInBursts` | `Failover` | All of `features` |
|---|---|---|---|---|---|---|
| 47 s | 88 s | 46 s | 72 s | 121 s | 129 s | 200 s |

What is left is loading the data and checking it, at about 200 µs an object.

**Cost.** Under a sanitizer, fewer accesses are checked during the warm-up, and `features` repeats each call less often.

**A wrong guess.** The audits of `farheap-chaos` looked like lone round trips too. They already keep 32 reads in flight, and their profile under TSan is flat.

**The chaos tests** had not failed, but the slowest took 463 of its 600 s while the host stole CPU. `catches` now runs the episodes that it still needs side by side, and a run's last audits overlap. Seeds, faults and checks are as they were. Under TSan, on three cores with other work, `Catches.one-ack` then took 96 s and `ShortRun` 121 s.
