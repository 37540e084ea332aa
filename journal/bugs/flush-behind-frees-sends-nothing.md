# A flush that waited for frees sent nothing

**Found by** a model's reading of `Heap::flush`.

**How it showed.** Background frees are stuck, and `flush()` or `close()` throws `Unavailable`. The header says that saving goes
on, but no write had been sent, though the pool could take them.

**Cause.** The barrier was asked for only after the frees had ended. That wait also counted only saves as progress, and frees
can go on for long with nothing to save.

**Fix.** A wait for frees that times out starts a barrier before it throws. Frees that end renew the timeout.

**Test.** `Waits.AFlushThatWaitsForFreesSendsItsWritesAllTheSame`. The renewal has no test of its own.

**Cost.** None.

**Tried and failed.** Nothing.
