# Large erasing group never saves

**Found by** an independent, model-run test of earlier leads.

**How it showed.** In a full pool, one group erases every entry of a map. It is accepted, but its journal holds all the
keys, and does not fit the repair headroom. No flush succeeds from then on, and the servers stay over their capacity
after the process has gone.

**Cause**, with lines as in 0.3.0: OpenGroup::erase (src/runtime/groups/open_group.cpp:165) adds nothing to
changed_bytes_, which only set_value checks.

**Fix.** None yet.

**Test.** `tests/known_bugs/large-erasing-group-never-saves`, which is expected to fail.
