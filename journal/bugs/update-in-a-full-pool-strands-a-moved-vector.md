# Update in a full pool strands a moved vector

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** An `update` that fails after a whole vector of owning fields was moved in throws `UsageError`, even in a full pool. Those objects stay until `Heap::collect`.

**Promises.** B4, "In a full pool, allocation throws PoolFull", and OWN-17 admits this exception, though docs/known-issues.md
and docs/limits.md do not. No fault.
An update moves a vector of 20 jobs with owning fields into its value, in a full pool. It throws UsageError, which a
handler of PoolFull misses. The caller's vector is empty, and the 20 payloads stay with no owner until Heap::collect.

**Cause.** Moving a whole vector runs no field's code, so ValueChange::fail_update (src/containers/ownership/value_change.cpp)
has nowhere to give the objects back.
Shows every time. The control copies the vector in.

**A fix to try.** Throw a PoolFull that carries the working copy, so that the caller can take its jobs back.

**Fix.** None yet.

**Test.** `tests/known_bugs/update-in-a-full-pool-strands-a-moved-vector`, which is expected to fail.
