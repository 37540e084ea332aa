# A stale coordinator accepted a retired key

**Found by** an independent, model-run test of the [fix for a moved server](moved-server-retires-this-pools-keys.md).

**How it showed.** After a power cut, a coordinator started with an old secret file, and one of two servers with the new one. The coordinator accepted the retired key. So it did if most servers were of 0.5.

**Cause.** It waited for more than half of all servers to tell it of the step. Those that are down, or of 0.5, never do.

**Fix.** After a second, only those that have told their step count.

**Test.** `RotationAfterAPowerCut.ACoordinatorWithAnOldFileFollowsTheOnlyServer`.

**Cost.** A moved server is believed again if it is the only one that is heard.
