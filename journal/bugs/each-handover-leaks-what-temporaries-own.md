# Each handover leaks what temporaries own

**Found by** an independent, model-run test of handovers.

**How it showed.** A service keeps 20 MiB in objects that a temporary map owns. Its fifth clean deployment gets `PoolFull`.

**Cause.** Only a close freed those objects, and the new owner does not know a temporary's type.

**Fix.** The old owner frees them once it has sealed its gate, and before it lets go. Those temporaries and the heap's objects refuse the program's reads from then on, so that nobody sees them emptied. After 5 s it lets go anyway, and `close()` throws `Error` for what stays.

**Test.** `HandoverTraffic.FreesWhatTemporariesOwnUnseenByTheirReaders`.

**Cost.** Nobody can write meanwhile. A program with no such temporary pays nothing.

**Tried and failed.** Passing the claims to the new owner was not built. It needs a new record, and the old owner would still have to read every value.

**A second way.** `is_handed_over()` turns true at the seal. A service that then dropped its temporary at once did so before the live ones were listed, and after the last save.
So nothing waited for its frees, and all 2,000 objects stayed, with no error. The release check of 0.7 saw it in one run on an overloaded machine. The owner now waits for such frees too, and saves them.
The test is `HandoverTraffic.FreesWhatATemporaryOwnsThatEndsJustAfterTheSeal`. A thread that is descheduled inside the handle's destructor for the whole handover can still be missed.
