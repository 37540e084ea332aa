# Overlapping queries starved a group

**Found by** an independent, model-run test of the fixes to disks, CSV and queries.

**How it showed.** A group threw `Unavailable` though no query outlasted the timeout. 0.5.0 held.

**Cause.** Groups had been made to wait for a map's queries.

**Fix.** That change is [undone](../queries-beside-groups.md), and the script holds.

**Test.** The cases of `OneStateTest` in which a group does not wait.

**Cost.** A query of a map can again [see a part of a group](query-of-a-map-sees-half-a-group.md).

**Tried and failed.** Nothing.
