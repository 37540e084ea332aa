# Fresh seeds after the rules of 0.7

`farheap-sim` ran on commit f939e23f, built with GCC 12. No seed read a wrong value, or got a `DataLost` that the model does not allow. **None of the failures below has been traced.**

| Mode | Seeds | From |
|---|---|---|
| `--disks --absences` | 20,000 | 920000000 |
| `--disks --clones --absences` | 20,000 | 930000000 |
| `--full-pool --clones --absences` | 14900 of the 20,000 planned, as time ran out | 940000000 |

| Seeds | Violation |
|---|---|
| 930013788 | A record gave up a shard's last whole copy, in a seed that lost two servers and needed an operator. |
| 940005848, 940007960 | A server with no disk stopped with a copy. |
| 920001828, 930012958 | A shard needed an operator, though every disk was sound. |
| 930011934 | A server that was asked to stop never did. |
| 940011857 | A snapshot of a healthy pool failed. |
| 940002293, 940003625, 940011441, 940012180, 940014969, 940015543 | The pool [passed its limit](bugs/claimed-credit-passes-the-limit.md) by about 1%. |

The first may be kin to two seeds that failed on earlier commits. In those, a move that was drafted long before seemed to be stored after both of its members had gone.
