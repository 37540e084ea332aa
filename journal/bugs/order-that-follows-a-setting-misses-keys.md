# An order that follows a setting missed keys

**Found by** a model's reading of the manual.

**How it showed.** After a restart with another locale, an `OrderedMap` opened and missed some of its keys.

**Cause.** The same build checked only the first nodes.

**Fix.** Every opening of the heap checks every node. A check of each node as it is fetched would not do, since a key can be missed along a path that is in order.

**Test.** `ChangedKeysTest.TheSameBuildIsRefusedIfASettingMovesOneKey`.

**Cost.** Each restart scans every ordered map whose order is the program's code, unless the key has `kIsStableKey`.

**Tried and failed.** Nothing.

**What it leaves.** An order that changes while the heap is open, or under `kIsStableKey`, which says that it never will: `ChangedKeysTest.Limit*`. A `std::map` misses such keys too.
One key can move while every pair on its new path stays in order, so only a scan of all keys at each miss could tell.
