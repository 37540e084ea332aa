# Vector miss in group body blocks local reads

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A group's body that misses on a `Vector` keeps its objects, so reads of those wait for the pool.

**Promises.** B5, and "A group lets go of its objects before it waits" (docs/guides/groups.md).
A group reads a local account, and then a remote element of a Vector. The servers are paused. The group keeps the account
locked through that miss, so another thread's read of it waits for as long as the outage lasts.

**Cause.** A sequence's reads pass the group by, so its wait for a fetch releases nothing
(journal/bugs/miss-in-group-body-blocks-local-reads.md).
Shows every time. The control reads the rate from a map.

**A fix to try.** Have any miss in a body go through OpenGroup::step_out, as ChunkedSequence::settle does.

**Fix.** None yet.

**Test.** `tests/known_bugs/vector-miss-in-group-body-blocks-local-reads`, which is expected to fail.
