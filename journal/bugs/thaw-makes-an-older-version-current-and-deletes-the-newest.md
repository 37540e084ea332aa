# A thaw makes an older version current, and deletes the newest

**Found by** an independent, model-run test of [the changes to recovery](../one-history.md).

**How it showed.** After `pool recover --force`, a job published `rates@1`. Missing servers then brought back an earlier `rates@2`, by a thaw or by `heap adopt`. Readers went back to it, and the pool removed the newest as old.

**Cause.** Numbers alone order versions, and they went on from a catalog that had lost some.

**Fix.** A recovery that may have lost records, and misses a server that could return, numbers new versions from its leader's generation times 10^9. The rolls carry that, so it outlasts the leader. A first try jumped even if every missing server was dead, which 4 of 125 seeds of `--publishes --absences` showed to happen often.

Three other ways were weighed, and none was built. Refusing to publish beside a frozen heap misses orphans. Disputing a version that returns needs to know which were made since, and a record has no room for that. Carrying the highest number on the rolls fails when the newest roll is the thing that is missing.

**Test.** `ForcedRecovery.AVersionThatThawsIsOlderThanOneMadeSince` and `AnAdoptedVersionIsOlderThanOneMadeSince`.

**Cost.** Numbers are long after such a recovery, for every name. A leader of 0.7 drops the note. If a recovery hears no roll and no note of an earlier one, its generation may be lower than that one's.
