# Reader paused for 53 seconds loses its version

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A reader that is paused for 50 s can lose an old version, where 60 s is promised.

**Promise.** PUB-5 ("been silent for 60 s. ... A reader that is paused or cut off from the leader for longer loses its version").
A reader is paused for 53 s, and its version is removed. It gets Fenced.

**Cause.** ReaderLeases::tick (src/coordinator/state/reader_leases.cpp) counts the 60 s from the last renewal, and renewals are
10 s apart (RenewLease in src/protocol/published_heap.hpp). So only pauses of under 50 s are safe.
The control makes the same pause just after the opening, and not 9 s later.

**Fix.** None yet.

**Test.** `tests/known_bugs/reader-paused-for-53-seconds-loses-its-version`, which is expected to fail.
