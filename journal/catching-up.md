# Catching up

## The problem

A server that was silent for 2 s cost 250 to 300% of its bytes: the repair copied them all, its own copies were dropped, and evening out filled it again. A rolling restart drained each server, which copied 160% of the pool.

## What to pull, and from whom

Only the last was built.

| Option | Why not |
|---|---|
| Compare digests of ranges | Two walks, and under random writes nearly every range differs. |
| A log of changed keys at the survivor | New state on the path of every write, with a limit of its own. |
| Pull the substitute's span, which holds just what was missed | No walk of the whole shard. But a new owner must wait for any fill from an ousted copy, each substitute in a chain needs a round of its own, and a substitute is likely to be in the rack that stops next. |
| **Pull from the complete member, above a version** | Every object has its version already, and all else is an ordinary fill. The source walks the shard, but neither copies nor seals what it skips. |

Admitting a server again with its ousted copy was already there, for pools with no spare server. So tombstones, late drops and rollbacks needed nothing new.

The version is the copy's watermark, but not its present one: a filling member's watermark is the owner's, and covers what it has yet to pull. So it is noted as the copy's span breaks.
Even that was not enough. A member that has been ousted unawares goes on pulling, and pages then raise its watermark over writes that were saved without it. Idle epochs can later join its spans, and the
watermark would be believed. So `PullNewer` is answered only at the puller's own shard epoch, every fill uses it, and a watermark from a source of 0.4 is not believed.

The noted version is not on the disk. A restart in the middle of catching up costs a whole pull, and the format is unchanged.

## When to repair

The first design started the repair at once, and cancelled it on the return. That meets the target for 5.6 TB, where a second is under 1% of a repair. For a few gigabytes the repair is mostly over by then.
So the substitute waits. With no disk it waits until `server_timeout`, when a server that nobody complained of would be replaced anyway, so a complaint now hastens the saving and not the copying.
That adds 2.25 s to the time in which a host that has lost power leaves one copy. A server whose process has ended is not waited for, unless it has a disk.

The wait is worked out afresh at each review, and is nowhere in the record but as a member with no source, which programs and servers of 0.4 understand. That a stop was planned is not stored either.
Every coordinator hears the request, and one that never did repairs, which is the safe side.

A server steps out as a whole. If it did so shard by shard, two that share shards could each become the last complete member of some, and neither could go.

## What the tests found

| Found by | Cause | Change |
|---|---|---|
| `CorruptTailInARepair.*` | A substitute knows that a corrupt write was never saved, since the stream never brought it there. The server that replaced it did not. | It asks the substitute, and counts its own old span with that answer. |
| 1 seed of 10,000 | A server that joined twice counted what it had only pulled as part of its old span. A snapshot also called that key lost while a mend was due. | It counts what owners and ended fills brought. The snapshot throws `Unavailable`. |
| Reading the first change | A substitute with an unsaved drop would seem never to have had the write. | A stretch names such a drop. |
| 1 seed of 4,000 | A copy that catches up keeps what it had corrupt. A read that had found the other copy corrupt waited for it, and threw `DataLost`, though the other had been mended meanwhile. | A read tries both again when the last ousted copy goes. |
| 4 seeds of 3,000, with snapshots | [A missed drop came back](bugs/missed-drop-comes-back-in-a-rollback.md). | A late drop reaches what unsaved changes keep. |
| 2 seeds of 12,000 | Evening out sent a pool's one shard to and fro, since a crashed owner's unsaved writes made its server look fuller than the next would be. No open could level it meanwhile. | A server's only copy does not move to one that is no larger. |
| 1 seed of 400 | The simulator counted no copy of a spoiled disk until all had passed, so it took a right order for the loss of the last copy. | It counts each copy once that has passed. |

A model that did not write this ran 8,000 fresh seeds with `--absences`, and four failed. They and a reading led to three more fixes: [a corrupt unsaved write](bugs/corrupt-unsaved-write-costs-the-saved-value.md#when-no-one-copy-knows),
[a forgotten mend](bugs/put-off-mend-is-forgotten.md) and [a sound disk that was taken for an old one](bugs/sound-disk-is-taken-for-an-old-one.md).

25,000 more showed that a new owner did not wait for that mend, and that [two unsaved drops could cost a whole shard](bugs/missed-drop-comes-back-in-a-rollback.md#the-fix-could-cost-a-whole-shard).

About one seed in 5,000 then still failed with `--absences`. The four had four causes: [a pulled watermark](bugs/sound-disk-is-taken-for-an-old-one.md#a-substitute-that-was-sent-nothing),
[a lengthened span](bugs/sound-disk-is-taken-for-an-old-one.md#a-lengthened-span-looked-like-a-forgotten-fill), [a fill that ended unheard](bugs/corrupt-unsaved-write-costs-the-saved-value.md#when-the-substitutes-fill-ended-unheard)
and [two members that never passed](bugs/filling-members-never-pass.md). The guess that the first two shared a cause was wrong.

Of 8,000 fresh seeds with disks and absences, two failed, as they did before those fixes: [a tombstone that stayed](bugs/rolled-back-drop-keeps-tombstones.md), and
[a sound disk that seemed old](bugs/sound-disk-is-taken-for-an-old-one.md#a-member-that-was-made-complete-unawares).

`2301479 --disks` also fails, before and after. An unsaved write was corrupt, and the substitute had restarted and was [still unchecked](bugs/unchecked-substitute-is-not-waited-for.md) when it was asked, so its span did not count.
The [promises](../docs/reference/failures.md#with-disks) allow `DataLost` for a write that was in flight to a restarted server, but the simulator does not excuse this one.

On real processes, a checked load on 15 containers met 41 absences: stops of racks, kills, pauses and old disks, with crashes of the program and restarts of the coordinator. Some were in a full pool, and some had servers and a program of 0.4.0.
After each, another server was destroyed and everything read, or the copies were compared. No answer was wrong. Nor was one in four runs of `farheap-chaos`, with 141 faults and 5.8 million calls.

`farheap_server_repaired_bytes_total` counted growth, so an overwrite was free and any catching up would have looked perfect. It now counts what is pulled.

The benchmark at first counted the moves made while the heap was loading. Two runs of `crash` gave 38 and 103 MB so, and one without them 26. The first of those also had nine bad seconds of 13, with a p99 of 0.4 s,
for no cause that was found, on a machine that was also building. The other two were within budget over the run. The figures for `pause` and `stop` still include such moves.

## Repairs at peak: still missed

Nothing was changed here. These ran on 16 vCPUs while the other 16 were busy.

| Command | Result | Target |
|---|---|---|
| `main-job --seconds 12 --rate failure@8e6` | 4, 8 and 5 bad seconds. Where each second was kept, some before the kill were bad too. | 2 |
| `main-job --seconds 14 --rate pause@8e6` | 5 | 2 |
| `failover --held-gb 6 --cores 4 --workers 3 --rate 1e6` | 4.1 s and no bad second. In proportion, `--held-gb 30` on four workers would take 15 s. | 14 s |

The survivors' profile in that repair is flat: no function has over 6%. Not tried: a throttle at the source, which has the doubled reads. Only targets hold back today.
