# Plug-in calls got a healthy server replaced

**Found by** an independent, model-run test of the plug-ins' process, which caused it.

**How it showed.** With no fault, a loop of plug-in calls had their server taken for slow, and emptied.

**Cause.** A worker counts as lost the waking time in which it does not run, and it now sleeps while its plug-in process works.

**Fix.** That wait counts as work.

**Test.** `PacerOfPlugIns.AWaitForTheirProcessIsNoLostTime` checks the count. Only the script covers the whole path.

**Cost.** A server that is starved only while in plug-ins is not taken for slow.

**Tried and failed.** Nothing.
