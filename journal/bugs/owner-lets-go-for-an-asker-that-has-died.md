# An owner could be asked to let go for a process that had died

**Found by** repeated runs of `Handover.AnAskerThatDiesLeavesTheOwnerServing` on an overloaded machine.

**How it showed.** That test hung in 6 runs of 211.

**Cause,** from reading. Since [a notice waits for etcd](handover-without-etcd-leaves-no-owner.md), it could be sent after the asker's connection had closed.

**Fix.** A waiting notice ends with its asker's link.

**Test.** `Ownerships.AnOwnerIsNotAskedForOneWhoHasGoneBeforeTheStoreAnswers`.

**Cost.** None.

**Tried and failed.** Nothing.
