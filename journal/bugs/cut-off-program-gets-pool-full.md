# A cut-off program gets `PoolFull`

**Found by** an independent, model-run closing check, in one of 6,420 fresh seeds: `farheap-program-sim --seed 710094043 --handovers`. Such a seed replays only on the same binary.

**How it showed.** A put with a timeout of 300 ms threw `PoolFull`, "the pool did not make room in time", in a pool that had room. The right error is `Unavailable`. Nothing was lost.

**Cause.** By reading, the leader had answered the waiter with "try again", and the program was then cut off. A waiter keeps that answer as its refusal (`credit_waiters.cpp`), and throws it at its timeout.

**Fix.** None was tried. Within so short a timeout the program cannot tell a cut link from an answer that is on its way.

**Test.** `Credit.KnownBugAnOwnerThatIsCutOffWhileItWaitsIsToldThatThePoolIsFull`, which is expected to fail.
