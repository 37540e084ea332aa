# Crash after a drain locks the heap

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** An owner that crashes just as two drains end leaves its heap locked until `heap release`.

**Promise.** B3 and SIL-1. After a crash the heap opens at once on other machines, unless the owner "was behind a proxy or cut
off", its servers "were down", or it "was paused while both of the servers that watch it restarted" (docs/promises.md).
Two servers are drained, and the owner is killed just as the drains end. No server stops, nothing is cut off, and both
servers see the owner's lifelines close. Yet every open from another machine throws HeapInUse. It may be the lock
that journal/release-check-0.7-records.md met once beside two planned stops (74005).

**Cause.** The owner keeps its two lifelines on servers that are leaving the heap, and dials others only after the record has
dropped them (src/client/lifelines.cpp, Lifelines::advance). By then their word no longer counts: the leader asks only
the servers on the record (src/coordinator/heaps/owner_watch.cpp, sightings_of_owner).
The gap is a record's way to the owner and a handshake, so the owner is put 100 ms from the pool. With FAULT=pause there
is no delay, and the owner is stopped during the drains, which makes the gap as long as the pause.
The control kills the owner 2 s later.

**A fix to try.** Count only lifelines to members that are not leaving, and let a former holder report an owner's end.

**Fix.** None yet.

**Test.** `tests/known_bugs/crash-after-a-drain-locks-the-heap`, which is expected to fail.
