# A rollback brought back objects whose drop a server had missed

**Found by** four of 3,000 seeds of `farheap-sim --absences --disks --clones`, in which a snapshot showed an erased value.

**How it shows.** A server misses a container's drop, and is admitted again with its old copy. Before it has pulled that drop, it takes another change to the container, whose owner then crashes.
If that change is rolled back, or a snapshot looks behind it, the dropped objects are there again. Release 0.4 admits a server again only when no other is spare. Catching up made it usual.

**Cause.** The copy keeps what an unsaved change replaced, and the late drop did not reach into that. After a second drop, the first was ignored as the older. After a write, the first was forgotten as soon as the shard had settled.

**Fix.** A late drop sweeps whichever table has the older objects, in use or taken by a later drop. Tombstones stay until the writes from before a sweep's end are saved, so a rollback finds the kept object dropped.

**Tests.** `MissedDrop.*`

## The fix could cost a whole shard

A fill or a checkpoint brings drops in the order of their hashes. If two drops of one container were both unsaved, the earlier could come late and sweep, so the copy could no longer roll back.
Once set aside, it was given up, and the shard was lost if the other server had died. Two seeds of 33,000 showed it.

An unsaved late drop now takes over the later one's table, as if they had come in order (`Drop.TwoThatCameOutOfOrderAreTakenBackInOrder`).
