# Each handover leaks what temporaries own

**Found by** an independent, model-run test of handovers.

**How it showed.** A service keeps 20 MiB in objects that a temporary map owns. Its fifth clean deployment gets `PoolFull`.

**Cause.** Only a close freed those objects, and the new owner does not know a temporary's type.

**Fix.** The old owner frees them once it has sealed its gate, and before it lets go. Those temporaries and the heap's objects refuse the program's reads from then on, so that nobody sees them emptied. After 5 s it lets go anyway, and `close()` throws `Error` for what stays.

**Test.** `HandoverTraffic.FreesWhatTemporariesOwnUnseenByTheirReaders`.

**Cost.** Nobody can write meanwhile. A program with no such temporary pays nothing.

**Tried and failed.** Passing the claims to the new owner was not built. It needs a new record, and the old owner would still have to read every value.
