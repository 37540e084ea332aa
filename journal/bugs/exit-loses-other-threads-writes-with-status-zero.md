# An exit loses other threads' writes, with status 0

**Found by** an independent, model-run test of how programs end.

**How it showed.** A service calls `exit(0)` after `sigwait` while its workers run. Hundreds of puts that returned are lost.

**Cause.** The exit flushed once, and neither held up nor counted later writes.

**Fix.** The exit shuts [the gate](../one-gate.md) of each heap, and later writes wait there until the process ends.

**Test.** `LastFlush.OfAnExitSavesWhatOtherThreadsHaveWritten`.

**Cost.** An exit beside a write guard or a long call takes a second more.

**Tried and failed.** Nothing.
