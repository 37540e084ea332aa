# A failed handover kept a flushed owner from closing

**Found by** an independent, model-run test of the core.

**How it showed.** With one server of two stopped, a request for the heap left an owner that had nothing unsaved unable to hand over or close.

**Cause.** The handover wrote its hot keys, which are only hints, and every later flush waited for them.

**Fix.** They are written and cleared only while the pool can save. A pool that stops saving just after they are written still holds the owner up, as any other write would.

**Test.** `HandoverTraffic.AFlushedOwnerNeedsNoPoolThatCanSave`.

**Cost.** The next owner starts colder then.

**Tried and failed.** Nothing.
