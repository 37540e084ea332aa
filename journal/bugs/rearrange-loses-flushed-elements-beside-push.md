# `rearrange` beside a push lost flushed elements

**Found by** an independent, model-run test of the containers.

**How it showed.** One thread reversed a vector while another pushed. After `rearrange` had returned and the process was
killed, hundreds of flushed elements were gone.

**Cause.** Pushes did not wait for a rearrangement. Its callback saw a later `end()`, and moved elements to positions
that neither the header nor the undo copy covered.

**Fix.** Pushes at both ends wait for its lease, as writes and pops do, and the fast path is shut while it runs. A push
or pop by the callback itself throws `UsageError`. A rearrangement in turn waits for spans and runs that are being
written.

**Test.** `SequenceRaceTest.PushesWaitForARearrangement`, `ARearrangementMayNotMoveTheEnds` and `ASortWaitsForASpan`.

**Cost.** A push waits for another thread's `sort` or `rearrange`.

**Tried and failed.** Nothing.
