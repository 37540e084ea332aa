# An exit beside a task that moves an owner loses writes

**Found by** an independent, model-run test of the client library.

**How it showed.** A program exits while a task waits in a swap of owning elements, or in an update that has moved a field out. Earlier writes to those objects are lost, and the status is 74.

**Cause.** Each waited for a mark with a pin that counted as changed and had no old value, so the exit could not undo it.

**Fix.** A swap marks before it changes a chunk. An update of an owning value keeps the old one before it stores.

**Test.** `LastFlush.OfAnExitUndoesATasksMoveThatWaitsForItsMark`.

**Cost.** One more copy for each update of an owning value, under the rules for a write guard. Not measured.

**Tried and failed.** Nothing.
