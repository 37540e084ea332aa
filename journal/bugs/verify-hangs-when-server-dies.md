# `verify` hung when a server died

**Found by** an independent, model-run test of the control plane.

**How it showed**: A server died while `verify` waited for its digest. The pool was soon healthy, but the
command waited ten minutes, whatever `--timeout` said.

**Cause**: Nothing ended a comparison but the last digest, and the command could not tell a long walk from a
dead coordinator.

**Fix**: The leader stops waiting for a server that goes down or loses its link, and tells the caller four
times a second that a walk goes on. `--timeout` counts from the last such word.

**Test**: `HungNode.VerifyEndsWhenAServerThatItWaitsForDies`,
`HungNode.VerifyOutwaitsItsTimeoutForAWalkButNotForACoordinator`.

**Cost**: Against a coordinator of 0.3, a walk must end within `--timeout`.

**Tried and failed**: Nothing.
