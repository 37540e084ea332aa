# Fresh seeds after the rules of 0.7

`farheap-sim` ran on commit f939e23f, built with GCC 12. No seed read a wrong value, or got a `DataLost` that the model does not allow. Each failure has since been traced.

| Mode | Seeds | From |
|---|---|---|
| `--disks --absences` | 20,000 | 920000000 |
| `--disks --clones --absences` | 20,000 | 930000000 |
| `--full-pool --clones --absences` | 14900 of the 20,000 planned, as time ran out | 940000000 |

| Seeds | Violation | Cause |
|---|---|---|
| 930013788 | A record gave up a shard's last whole copy, in a seed that lost two servers and needed an operator. | [An order was published after its members had died.](bugs/late-order-makes-a-whole-copy-look-stale.md) |
| 920001828, 930012958 | A shard needed an operator, though every disk was sound. | [A deposed leader wrote to a restored etcd.](bugs/deposed-leader-forks-a-restored-etcd.md) |
| 940005848, 940007960 | A server with no disk stopped with a copy. | See [stops](stops-that-seeds-found.md). |
| 930011934 | A server that was asked to stop never did. | The same |
| 940011857 | A snapshot of a healthy pool failed. | The same |
| 940002293, 940003625, 940011441, 940012180, 940014969, 940015543 | The pool passed its limit by about 1%. | See [credit](bugs/claimed-credit-passes-the-limit.md). |

Two seeds of earlier commits looked like the first. They were not run again.

With the first two rows fixed, 1,500 seeds of `--disks --absences` from 950000000 passed, and 1,500 of `--disks --clones --absences` from 960000000. So did as many from 951000000 and 961000000,
with [the fix for sealed heaps](bugs/two-old-disks-condemn-each-other.md) too. That is too few to show that a fault of one seed in 20,000 has gone, which the forced tests do.

## A second run

It ran on "Record the causes of the seeds that failed", built with GCC 12. Nine of 60,000 seeds failed. None read a wrong value or lost a saved write, but two got a `DataLost` for a write that was about to be saved.

| Mode | Seeds | From | Faults | Reads checked | Snapshots checked | Failed |
|---|---|---|---|---|---|---|
| `--disks --absences` | 20,000 | 950000000 | 603,568 | 31,713,719 | 0 | 2 |
| `--disks --clones --absences` | 20,000 | 960000000 | 603,394 | 31,390,985 | 166,255 | 1 |
| `--full-pool --clones --absences` | 20,000 | 970000000 | 608,205 | 39,914,684 | 149,993 | 6 |

The first 1,500 of the first two modes had been run before. The last two rows below are from other runs.

| Seeds | Violation | Cause |
|---|---|---|
| 950018345, 960019212 | `DataLost`, though a copy survives | Fixed. [A read came before the write that mends the key.](bugs/read-calls-a-write-in-flight-lost.md) |
| 970000123, 970008399 | No new owner attached. | Fixed. [A disputed record spread.](bugs/disputed-record-spreads-to-a-sleeper.md) |
| 970009611, 970010496, 970012510, 970017424 | The pool passed its limit by 0.9 to 1.7%. | Open. See [credit](bugs/claimed-credit-passes-the-limit.md#still-open). |
| 950012979 | A shard needed an operator, though every disk was sound. | The checker's: an orphan, below. |
| 100206 of `--translates --absences --disks` | No new owner attached. | Fixed. [A close was put off.](bugs/refused-close-keeps-its-owner-for-ever.md) |
| 110138 of `--clones --disks` | A snapshot of a healthy pool failed. | The checker's: a crashed owner's corrupt write, below. |

**The orphan.** etcd went back and lost a record that neither of the heap's servers had been sent, as both were down. They may as well have slept through its removal, so the leader made it an orphan, as the manual says.
A restarted server gets no briefing for an orphan, and the checker blamed the disks. If etcd was restored and has no record of the heap, the simulated operator now adopts it, and the copies must then pass with no further help.
A heap with two histories is not excused.

**The corrupt write.** An owner crashed with a write in flight, which was corrupted on one member while the other restarted. That is one of the [limits](../docs/limits.md), and the model allows the loss once the next owner opens.
The last snapshot came just before that, and rightly said to try again after a reopening. That one answer is now allowed, if no owner is open and a key is corrupt on every member. The model still judges the next owner's read of it.
