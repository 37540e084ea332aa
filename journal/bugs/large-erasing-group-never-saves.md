# Large erasing group never saves

**Found by** an independent, model-run test of earlier leads.

**How it showed.** In a full pool, one group erases every entry of a map. It is accepted, but its journal holds all the
keys, and does not fit the repair headroom. No flush succeeds from then on, and the servers stay over their capacity
after the process has gone.

**Cause**, with lines as in 0.3.0: OpenGroup::erase (src/runtime/groups/open_group.cpp:165) adds nothing to
changed_bytes_, which only set_value checks.

**Fix.** An erasure counts its key toward the group's limit, and every change counts its record's header, which is what
the journal holds.

**Test.** `GroupBodyTest.ErasuresCountTowardItsLimit`.

**Cost.** A group within 18 B an object of the limit is now refused.

**Tried and failed.** Nothing.
