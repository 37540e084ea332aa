# An exit in a visitor saves half a value

**Found by** reading the pipeline's code, and then a program on a real pool. No release had it.

**How it showed.** A visitor called `exit(0)` with its update half made.

- If the visit had waited long enough to become a task, the torn value was saved, and the status was 0.
- Otherwise the exit waited out the heap's timeout, lost the object's earlier write, and had status 74.
- A static pipeline's destructor waited for that visit for ever.

**Cause.** A task marked its pin as changed only after the visitor, so the exit released it as untouched. A turn's pins are in a table
of their own, which the exit did not know of.

**Fix.** The copy that undoes a throw now undoes an exit too. A `noexcept` update has no copy, so its pin counts as changed, as a `WritePin`'s does.
A turn gives up its pin and fails its visit at an exit. That is set up once for all of a turn's visits.

**Tests.** `PipelineEndingTest.AnExitInAVisitorUndoesItsChangeAndSavesEarlierWrites` and `AnExitInANoexceptVisitorFailsAndSavesAllElse`.
