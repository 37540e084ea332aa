# The release check of 0.5

`farheap-chaos` does not record the calls that 0.5 adds. So a model that wrote none of the code listed the promises,
wrote a recording client and an offline checker of its own, and ran them beside the existing checks. The final commit is ceb9b453.

## Promises

They come from [Promises](../docs/promises.md), [Failures](../docs/reference/failures.md), [Handover](../docs/reference/handover.md),
[Services](../docs/guides/services.md), [Pipelines](../docs/guides/pipelines.md) and [Clones](../docs/operating/clones.md).

| Promise | What the record must show |
|---|---|
| P1: losing a server loses nothing saved | No `DataLost`, absent key or torn value. `farheap verify` passes at the end. |
| P2: the latest write is read | A call sees every write that ended before it began, and no two updates replace one version. |
| P3: a flush survives a crash, awaited or not | The next owner's value descends from each write that ended before a completed flush began. |
| A restart is never older than a fetch | It also descends from the value that the last owner found. |
| A visit or a change runs exactly once, or never | No version is skipped. Nothing that expired, failed or threw `HandedOver` is ever seen. |
| A handover or a close saves every write that returned | As for a flush after the last write |
| A replaced owner saves nothing | Each owner finds one starting value for a key. |
| `flush_interval` limits the loss | With 200 ms on a healthy pool, a kill loses nothing older than 2 s. |
| A group is whole | Transfers sum to zero in each clone, and at the end. |
| A clone is a restart at one instant | It has all that was flushed before the call, and nothing begun after it. |
| P4, P5, other containers, pointers, forks and exits | Left to `farheap-chaos` and the bug cases |

## Method

An owner with an 8 MiB budget works on 46,000 unevenly chosen keys with values of 512 B. Two threads have pipelines, two have event loops with deadlines from 5 µs to 2 s,
one makes plain calls and groups, and one flushes. Each write has a unique ID, and each call is noted in a mapped file before it starts and when it ends.

The pool has four servers, two coordinators and etcd. Each step pairs a fault of the pool with one of the owner, and then waits for health.
Nodes are killed and restarted, paused or cut off, or links lose packets. With disks, two servers or all nodes are also killed at once.
The owner is killed, paused, cut off, cloned, asked for a handover or taken over, or one side of a handover is killed.

As a planted loss, the client confirmed awaited flushes without making them. The checker found 8,558 violations in 8 s. It also found one stale read and one expired write that ran, each edited into a record.

## Results

All are from ceb9b453, built with GCC 12. None showed a loss or a wrong answer.

| Check | What ran | Result |
|---|---|---|
| Recorded, no disks, seed 90911, 150 s | 3.4 M calls, 34 steps, 11 handovers, 6 clones, 412 awaited flushes, 368,947 expiries | No violation |
| Recorded, disks, seed 90912, 150 s | 3.3 M calls, 30 steps, 11 handovers, 4 clones, 272 awaited flushes, 338,159 expiries | No violation |
| `farheap-chaos --seed 90913 --seconds 180` | 5.0 M calls and 51 faults. The longest miss took 869 ms. | No violation |
| `farheap-chaos --seed 90914 --seconds 180 --disk` | 5.8 M calls and 50 faults. The longest miss took 481 ms. | No violation |
| `tests/upgrade/run` | The pools and examples of 0.1 to 0.4 | Passed |
| The 146 cases that reproduce earlier bugs | Against an installed copy | 136 hold as written, and the other ten are below. |

**The first two recorded runs failed, by a mistake in the driver.** It killed the only etcd member, and waited for a heap to open before restarting it.
No heap opens without etcd, so each open threw `Unavailable`, as promised. Their 1.3 M calls showed nothing else. The driver now restarts etcd after 3 s,
and ran once more with the same seeds, load and checker, but on 32 idle cores instead of 6 busy ones. That change has had no second reader.
Three of the 136 cases also ran twice, since `nft` was not installed the first time.

| Case that does not hold as written | Why |
|---|---|
| `export-refuses-heap-with-a-lost-shard` | It is an open [known issue](../README.md#known-issues). |
| `enum-alias-hides-a-moved-enumerator`, `moved-enumerator-passes-after-a-rollback` | They no longer compile. With `FARHEAP_ENUM` they hold. |
| `equal-keys-with-unnamed-bit-fields-differ` | The same, with `FARHEAP_EXACT_EQUALITY` and `AsBytes`. |
| `pop-loses-concurrent-update` | `=` on an element with owning fields now throws `UsageError`. With `store()` it holds. |
| `rack-loss-stops-saving` | The pool keeps room for a rack, so the load gets `PoolFull`. Loaded up to that, it holds. |
| `headers-need-rtti`, `thread-sanitizer-reports-races-in-library` | The headers refuse those flags with an `#error` that says what to do. |
| Both `old-release-*` cases | The pool refuses programs of 0.2, [by design](old-releases.md). |

## Not checked

- Pipelines, loops, handovers and clones in a power cut that drops unsynced writes. The driver only kills processes, and chaos cuts power under the older calls.
- The same calls in a full pool, with corrupt copies or old disks, or at full speed: the client made about 22,000 calls a second.
- How promptly deadlines end operations, and P5's bounds for the new calls.
- `flush_interval` apart from background saving, which may by itself have met the 2 s.
- The Debian package, installing from a git URL, and `make demo` and `make test` in a fresh clone.
- More than one machine, or more than one seed of each kind. The client and the checker are not in the repository.
