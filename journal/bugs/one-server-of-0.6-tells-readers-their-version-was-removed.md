# One server of 0.6 tells readers their version was removed

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A server of 0.6 joins a pool with published heaps. Readers are told that their version was removed.

**Promise.** "Release 0.7 runs beside 0.6" (UPG-1). A reader gets Fenced only for "a version that was removed" (PUB-3, PUB-5), and
"failover and repair work as for any heap" (PUBP-1). The manual says to publish only once every node is new, as is done here.
Later one server of 0.6 joins, as from an old machine image, or after one machine is rolled back. The pool takes it, gives it
copies of the version, and says healthy. Each reader that greets it is thrown Fenced: "has been removed; open the current
version instead". The version is current, and every shard has a copy on a server of 0.7.

**Cause.** only check_publication (src/coordinator/heaps/versions.cpp) looks at servers' releases; placement does not. The old
server answers a greeting with no token with kFenced (inferred), and SessionContext::fence (src/client/session_context.cpp)
takes one server's word for the removal.
In the control the new server is of 0.7.

**Fix.** Only 0.7 must run beside this release, so the handshake refuses any peer that states no release, or an earlier one. That one rule replaces
the translator of control messages, the checks in `publish` and in an opening, the recognition of 0.5's leaders and servers, and five tests of a peer's release.
Teaching placement about old servers was not tried: it would have been a seventh place that knows of 0.6.

A node refuses with TLS's alert for an unknown protocol. An old peer cannot be taught new words, and it already explains that alert as a difference of releases.
The format of an allowance on a disk was the translator's, and now stands in `server/disk/stored_allowance.cpp` with the same bytes.

**Test.** `OpenSslPeer.ThatStatesNoReleaseIsRefusedWithAnAlertThatItCanExplain`. `tests/upgrade/in-steps` shows both ends' errors on real nodes and programs of an old release.
The script of this case is gone, since its server can no longer join.

**Cost.** Programs of 0.4 to 0.6, which a pool of 0.7 served, must be rebuilt before the pool is upgraded. `farheap status` no longer lists an old server as refused:
its coordinator's log and its own say so. About 1,300 lines went, with their tests.
