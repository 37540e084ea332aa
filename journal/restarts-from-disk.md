# Taking back a server that restarts from its disk

## The problem

The coordinator took the end of a process as proof that its data was gone. With disks that is false, and a new doubt takes its place: what comes back may be an old image.
The protocol allows a server to be paused for any time, but never to go back.

## Knowing that a silent server has a disk

| Option | Result |
|---|---|
| A field in `Join` | A leader that starts after a power cut has heard no `Join`. It would take a new server at the address as proof. |
| A key in etcd, and a list in the roll | It must then survive an old etcd, as drains do, and a coordinator of 0.4 stops at a key that it cannot read. |
| **Twenty bits of the ID** | Every record, roll and note already has it. `dead()` is `ended() && !has_disk()`, and none of its callers changed. |

One random ID in a million has the mark by chance. That server must then be forgotten before its shards count as lost, and the status says that it has a disk.

## Finding an old disk

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| A count of syncs in each heartbeat | It misses the last 250 ms, and the coordinators lose it in the same power cut. |
| Digests of both copies | A walk of 5.6 TB, and copies with writes in flight differ anyway. |
| Refill whichever copy is behind | After a power cut under load, one copy of nearly every shard is behind by the writes in flight. |
| Pass at the twin's watermark, and leave the rest to the next owner's levelling | The watermark lags by 20 ms. If the twin is silent at that open, it is set aside, and rolls back a saved write. |
| Let the owner check | A closed heap would never be checked, and programs of 0.4 must work with disks. |
| **Pass at the twin's watermark, and merge its tail** | |

The newest version that a copy holds is not its reach: a member applies a run that follows a refused one, and a fill runs ahead of the stream. Hence `Extent::through`.
A fill's end is in the extent too. Both members can finish, the record can drop their source, and the power can fail before either hears of it.

The leader ends each shard's epoch before the comparison. An owner keeps a member's acknowledgements across a broken link, so one from before the restart could otherwise complete a save afterwards.
The new epoch also makes every owner send its watermark, which is how a program of 0.4 vouches without knowing it.

## What the simulator found

The first 400 seeds passed. In the next 22,000, and 1,800 of a full pool:

| Seeds | Cause | Change |
|---|---|---|
| 3 | A fill with a corrupt object waited for an ousted copy that could never pass, and the open waited for the fill. | `PullUnchecked` |
| 1 | The merge skipped corrupt objects, so as to displace no sound one. With an old disk, that served a stale value. | It takes them. |
| 10 | After that change, such a key threw `DataLost` where the write had not been saved. | None. The two cases look the same, so the typed error stays. The promises list it, and the model excuses just that. |
| 1 | `accept-loss` accepted a filling member that its twin showed to be behind. Only complete ones were judged. | Every span is. |
| 1 | A released copy that had been erased was reported as unchecked for ever. | Erasing clears the doubt. |
| 1 | An old complete member waited for another complete one. The other was whole by its own spans, but had no source whose fill would say so. | Whole copies suffice, and such a member completes by itself. |
| 2 | An old disk reported less than it would hold, and the leader sold the difference. | It counts until the copies have passed. |
| 1 | Both members had got the last save by a fill, and no watermark since. The owner's watermark made both seem old, and `accept-loss` erased them. | It overrules no comparison, and counts against such a copy only beyond its newest write. |
| 1 | That uncovered a stale read. A watermark reached the twin between its state and the pull of its tail, so an old copy merged an empty tail, and passed. | The state is asked for again after the tail. |

## The wait for servers that are still loading

A fixed wait is too long for a small pool, or too short for one that loads for a quarter of an hour. The time that the other servers were away scales by itself, so the wait is half of that, from 15 s to 10 min.
It applies only when half of the pool has restarted, so a single failure is repaired at once.
The first test of it passed without it: with no owner to vouch, an absent server's twins cannot pass, so nothing could replace it anyway. It matters when programs keep their power.

## What it costs

A disk that dies in a power cut leaves its twins with nobody to compare with, and each of its heaps needs `accept-loss`, though nothing is lost. Trusting the last copy unasked would
turn an old image into wrong answers.

In one of the last 6,000 seeds, [power cuts alone](bugs/power-cuts-alone-need-accept-loss.md) left a shard waiting for `accept-loss`, which lost nothing. That has been fixed.
