# The group of an ended thread blocks every handover

**Found by** an independent, model-run test of handovers.

**How it showed.** A loop's thread ends while one of its calls waits in a group. The idle process can never hand its heap over.

**Cause.** The abandoned task's table is kept for good, and still showed an open write.

**Fix.** An abandoned task leaves every gate. See [the gate](../one-gate.md).

**Test.** `HandoverTraffic.EndsThoughAThreadHasEndedInAGroup`.

**Cost.** None.

**Tried and failed.** Nothing.
