# A rotation missed a coordinator that was not listed

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With only the leader in `FARHEAP_POOL`, every step passed. The standby then took over, accepted the retired key and refused the new.

**Cause.** The commands knew of coordinators only from `FARHEAP_POOL`.

**Fix.** The servers pass each step on to the standby. They also know its file's step, and the commands ask them, and refuse to go on while it is behind.

**Test.** `Rotation.ACoordinatorThatIsNotListedHoldsUpTheNextStep`.

**Cost.** A command can wait a heartbeat longer.

**Tried and failed.** Dialling the servers' own lists of coordinators was rejected on paper: those addresses need not work from the operator's machine.
