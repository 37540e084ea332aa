# A plug-in call failed on a server that was out of descriptors

**Found by** an independent, model-run test of the servers' fixes.

**How it showed.** A plug-in call threw `InvalidArgument` if one server could not start its plug-in process, though the other copy could run it.

**Cause.** A failure to start the process was answered as a bad request.

**Fix.** A process says when it has loaded its libraries. Any failure before that asks the caller to try again, so it turns to the other copy.
The worker starts no process for a second.

**Test.** `AgentCallTest.AServerThatCannotStartAPlugInLeavesItToTheOtherCopy`.

**Cost.** If no copy can start one, the call throws `Unavailable` at its timeout, and only the servers' logs say why.

**Tried and failed.** Nothing.
