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

## The release's runs

These ran on the day of the release, built with GCC 12. They found two losses, both fixed. Only whole batches of 200 seeds are counted. All but the first were stopped short of 20,000 a mode, for a fix or for want of cores.

| Commit | Mode | Seeds | From | Faults | Reads checked | Snapshots checked | Failed |
|---|---|---|---|---|---|---|---|
| f4c80f74 | `--disks --absences` | 6,000 | 1100000000 | 183,169 | 9,398,059 | 0 | 0 |
| | `--disks --clones --absences` | 6,000 | 1110000000 | 182,824 | 9,204,182 | 50,012 | 2 |
| | `--full-pool --clones --absences` | 6,000 | 1120000000 | 179,424 | 11,941,549 | 45,125 | 5 |
| bfefbbc6 | `--disks --absences` | 14,800 | 1200000000 | 445,279 | 23,534,970 | 0 | 2 |
| | `--disks --clones --absences` | 14,800 | 1210000000 | 443,978 | 23,309,261 | 122,772 | 2 |
| | `--full-pool --clones --absences` | 12,000 | 1220000000 | 363,814 | 23,878,728 | 89,321 | 6 |
| | 13 others, below | 13,000 | 1300013000 | 395,447 | 21,267,112 | 9,503 | 1 |
| b10a7f3f | `--disks --absences` | 6,400 | 1400000000 | 194,519 | 9,780,007 | 0 | 0 |
| | `--disks --clones --absences` | 6,400 | 1410000000 | 193,130 | 9,929,139 | 52,921 | 3 |
| 00a6e843, with both fixes | `--disks --absences` | 20,000 | 1500000000 | 605,969 | 31,072,983 | 0 | 1 |
| | `--disks --clones --absences` | 20,000 | 1510000000 | 607,391 | 31,525,440 | 164,826 | 8 |
| | `--full-pool --clones --absences` | 20,000 | 1520000000 | 599,704 | 40,227,281 | 150,567 | 7 |

The others had 1,000 seeds each: no option, `--absences`, `--racks`, `--forgets`, `--forgets --accepts-losses --disks`, `--losses`, `--disks --slow-disks`, `--flash`, `--flash --disks --absences`,
`--publishes --absences`, `--publishes --disks`, `--translates --absences --disks` and `--clones --racks`.

Three more seeds failed in batches that never ended, and have a star. The worst bug was in one of those, and was nearly missed.

| Seeds | Violation | Cause |
|---|---|---|
| 1220012743\* | A complete member lacked a saved write, and gave wrong answers. | Fixed. [A recalled copy skipped what it had missed.](bugs/recalled-copy-skips-what-it-missed.md) |
| 1200012363 | `accept-loss` emptied a shard's sound last copy. | Fixed, but two siblings are open. [It had had no watermark.](bugs/accept-loss-empties-a-copy-with-no-watermark.md) |
| 1200014624 | A record gave up a shard's last whole copy. | A [limit](bugs/late-order-makes-a-whole-copy-look-stale.md). An order was published after both members had died, the owner and the leader were replaced, and the operator gave the shard up. |
| 1120001488 | A snapshot of a healthy pool failed. | Fixed. [The reader's list of holders arrived flattened.](bugs/snapshot-holders-arrive-flattened.md) |
| 1410004855 | A server that was asked to stop never did. | Open. [A dead process's request came late.](bugs/late-request-to-stop-holds-up-another-server.md) |
| 1300073129 | A copy kept a tombstone. | Open. [A published heap's copy missed its last watermark.](bugs/published-copy-misses-its-last-watermark.md) |
| 1120005964, 1220000580 | The pool passed its limit by 3.2 and 5.2%. | Open. [A new server sold before its first allowance.](bugs/new-server-sells-before-its-first-allowance.md) |
| 1120000872, 1120001551, 1220004724, 1220009497, 1220011528, 1220014444\* | The pool passed its limit by 0.8 to 1.3%. | Open. [Claims](bugs/claimed-credit-passes-the-limit.md#still-open), by their sums: 65 to 330 KB were claimed, and 4 to 107 KB sold. |
| 1120003487 | It did by 1.0%. | Not settled. Only 17 KB were claimed. Just after 32 moves had turned into repairs, one round's allowances had 145 KB to sell, and the next round's were 53 KB short. |
| 1110000746, 1110003943, 1210006822, 1210006873, 1210014901\*, 1220001066, 1410000124, 1410002229, 1510000006, 1510003111, 1510003494, 1510008013, 1510009015, 1510017108, 1510017121 | A snapshot's count differed from its list. | No wrong answer. [An unsaved write was sent again.](bugs/snapshot-takes-a-write-that-is-sent-again.md) A build that prints such writes showed them in each seed, and the model accepted the keys that were read. |
| 1220002993 | No new owner attached. | The checker's. Its operator looks once for a leader that is stuck, and did so 4 ms before one was elected. When it looked 5 s later, it ran `pool recover --force`, and the audit passed. The checker was not changed. |
| 1500019303 | A scan gave five keys twice. | [Traced and fixed](bugs/scan-gives-keys-twice.md) in 0.8. |
| 1520003690 | `DataLost`, though a copy survives | [Traced and fixed](bugs/data-lost-beside-a-surviving-copy.md) in 0.8. |
| 1510017531, 1520004244 | A snapshot's count differed from its list. | Not traced. They look like the others. |
| 1520003398, 1520004371, 1520004413, 1520014348, 1520014450 | The pool passed its limit by 0.9 to 3.9%. | Not traced. They look like the two open bugs above. |

The pool passed its limit in 4 of 6,000 seeds before that day's change to the ration, and in 4 of 12,000 after it.
