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

As a planted loss, the client confirmed awaited flushes without making them. The checker found 8,558 violations in 8 s.

## Results

On 72091591, which differs only in two build settings, `tests/upgrade/run` passed for all four releases and their examples.
The rest is of ceb9b453.

| Run | Faults | Calls | Violations |
|---|---|---|---|
| The new calls with no disks, for 80 s | 19 steps | 2.0 M | None |
| The same with disks | 17 steps | 2.0 M | None |
| `farheap-chaos` | 51 | 5.0 M | None |
| `farheap-chaos --disk` | 50 | 5.8 M | None |

The first try of both recorded runs had no wrong answer, but stopped early. The script had killed the only etcd, and then waited for an open, which gave the documented `Unavailable`.
A second model made it restart etcd after 1 s, and ran the same seeds again, for 80 s in place of 150. Its kills keep the page cache, so only chaos tested power loss.

Of 146 scripts for earlier bugs, 136 hold as they are, and two more once their enumerations are declared. These are the other eight:

| Cases | Result |
|---|---|
| Two with programs of 0.2 | Refused, as intended |
| A key with unnamed bit-fields; `=` on an element with owning fields | Refused, as intended. The adapted copies were refused too, so the right forms were not checked. |
| ThreadSanitizer on an ordinary build | A clear `#error` |
| A rack lost from a pool that is 84% full | The load now gets `PoolFull` before that, so the fault was not reached. |
| `-fno-rtti` | The headers still do not compile. |
| Exporting a heap with a lost shard | Still a [known issue](../docs/known-issues.md) |
