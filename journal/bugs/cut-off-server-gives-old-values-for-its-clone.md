# A cut-off server gave old values for its clone

**Found by** an independent, model-run closing check.

**How it showed.** A second server ran from an image of the first, with the same `advertise`. The first was cut off from the coordinators only, and the second was briefed in its place. Once the second had filled a shard, the owner read that shard from the first, and got values from before its own flush.

**Cause.** [Run IDs](cloned-server-with-the-same-advertise-loses-keys.md) were compared only on the control link. The leader's lifeline to the first passed for one to the second, which so counted as reached, and was given shards. The owner routes reads by server ID.

**Test.** `tests/known_bugs/cut-off-server-gives-old-values-for-its-clone`. The bug is open.
