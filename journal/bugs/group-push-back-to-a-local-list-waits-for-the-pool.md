# Group push back to a local list waits for the pool

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A group's `push_back` to a local list of a `ListMap` waits for the pool once every 512 B.

**Promises.** GRP-9, "while the pool is down, groups on local objects go on" (docs/guides/groups.md), and B5.
A restarted service appends to a local list of a ListMap in groups, as the porting guide's example does. The servers are
paused. The push that fills the list's 512 B waits for the whole timeout and throws Unavailable.
A plain push_back of the same elements never waits.

**Cause.** OpenLists::push_back (src/containers/list/keyed_lists.cpp) writes the new chunk with Group::put_bytes, which
first fetches the key, though the head says that it is unused. The plain path uses put_first, with no fetch.
Shows every time. The control pushes plainly, beside the same groups.

**A fix to try.** Pin the chunk's key as an overwrite, with no fetch, as Group::create_bytes does.

**Fix.** None yet.

**Test.** `tests/known_bugs/group-push-back-to-a-local-list-waits-for-the-pool`, which is expected to fail.
