# A guarded copy dangles beside a background free

**Found by** an independent, model-run test of the fixes to owning fields.

**How it showed.** A copy of an owning field that is assigned through a guard, just after its entry was erased, can be
saved dangling.

**Cause.** the free of a remote object with fields runs in the background. end_claim asks for extra owners
(src/containers/ownership.cpp:84) before free_object waits for the fetch, and not after. keep_for_copy
(src/containers/value_change.cpp:191) meanwhile finds the object, and adds one too late.

**Fix.** None yet.

**Test.** `tests/known_bugs/guarded-copy-dangles-beside-background-free`, which is expected to fail.
