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
