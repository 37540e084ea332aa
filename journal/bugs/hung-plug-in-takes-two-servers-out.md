# A hung plug-in took two servers out

**Found by** an independent, model-run test of the plug-ins' process.

**How it showed.** A plug-in that hung on one value got two servers replaced, and its call threw `Unavailable`, not `InvalidArgument`.

**Cause.** The worker waited 10 s for the plug-in, but a server that an owner cannot reach is replaced after 2 s.

**Fix.** The worker [goes on serving](hung-plug-in-stalls-every-heap.md), so it answers pings.

**Test.** `AgentCallTest.APlugInThatHangsHoldsUpNoOtherRequest`. The limit of 10 s itself was checked only with the script that found this.

**Cost.** None of its own.

**Tried and failed.** Nothing.
