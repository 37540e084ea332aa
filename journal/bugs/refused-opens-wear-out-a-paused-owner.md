# Refused opens wore out a paused owner

**Found by** an independent, model-run test of the fixes to ownership.

**How it showed.** An owner was paused, and standbys kept trying a plain open. With socket buffers of 16 KB, one got the heap after 57 s.

**Cause.** Each request sent the owner a ping from the leader and from each server. They filled both kernels' buffers, and a stream whose output has not moved for 30 s is closed.

**Fix.** No ping goes on a connection that is backed up. The kernel's own probes ask the host then.

**Test.** `PingedOwner.HasNoPingsPiledUpOnItsConnections`.

**Cost.** None. By reading, enough records of moves can still fill the leader's link so. The owner's connections to its servers then show that it lives.
