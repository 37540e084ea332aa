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

**Fix.** None yet.

**Test.** `tests/known_bugs/one-server-of-0.6-tells-readers-their-version-was-removed`, which is expected to fail.
