# An exit parked a load that an update waited for

**Found by** an independent, model-run test of the library.

**How it showed.** `exit(0)` ran beside a load or a sort, while another thread's update waited to add to that container. The exit hung for the timeout, and lost a put that had returned.

**Cause.** The exit parked the long call between two steps, for good. So the update never ended, and the flush waited for it.

**Fix.** While the exit's flush waits for a write, a caller passes if it is in the midst of a call or holds a lock of the library's.

**Test.** `ExitBesideLongCalls.LetsOneEndThatAWriteWaitsFor`.

**Cost.** Such an exit takes as long as the call.

**Tried and failed.** Nothing.
