# A snapshot takes an unsaved write that is sent again

**Found by** seed 1110000746 of `--disks --clones --absences`, on f4c80f74. About one seed in 3,500 of that mode [did the same](../seeds-after-the-rules.md#the-releases-runs), and one did with no disks.

**How it showed.** A reader listed a shard of a snapshot and then counted it on the same server. The list had 966 bytes, and the count 913. It was never seen on a real pool.

**Cause.** A snapshot was a copy's objects up to its newest version. This copy's server had just restarted, and its newest version was 29. Writes were saved through 7, and it lacked some of 8 to 28.
The owner sent those again after the thaw. They were no newer than the cut, so they changed the snapshot. Each was unsaved at the freeze, so an export or a clone was still right. But `heap roots` reads some keys twice, and could count a part of a group.

**Fix.** A snapshot lists the versions that arrive late, and treats them as writes after the cut: it hides them, and copies aside what they replace. One function, `Snapshot::shows`, answers for objects and drops alike. A write that mends a corrupt object still shows.

| Option | Verdict |
|---|---|
| End the snapshot at such a write | An export would fail after a restart. |
| Record each key that was absent at the cut | It is not needed: no two writes to a shard share a version. |
| Have `heap roots` look its keys up before and after | Built first. It misses a key that changes back. It stays, since a reader can also change copies, and two copies can differ in unsaved writes. |

**Test.** `SnapshotWithAGap.*` in `tests/server/snapshot_test.cpp`. The known seeds have since taken other courses, and pass either way.

**Cost.** A set's node for each late write, while the snapshot lasts. Nothing changes for a shard with no snapshot.
