# Pool of two trusts an unproven address

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** In a pool of two with no disks, a server whose `advertise` works only from the leader's machine counts as a copy. Its twin is let go, and the restart that corrects the address loses everything.

**Cause,** from reading: PeerDials::add_notes (src/server/net/peer_dials.cpp:72) reports a failure only while some third server answers, and there is none.

**Fix.** None yet. One to try: Let a server go only once it has itself reached its heirs. With no other live peer, report the failure.

**Test.** `tests/known_bugs/pool-of-two-trusts-an-unproven-address`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
