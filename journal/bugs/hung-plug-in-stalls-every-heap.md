# A hung plug-in stalls every heap

**Found by** an independent, model-run test of the plug-ins' process.

**How it shows.** A plug-in that hangs blocks its worker for 10 s at a time, and other heaps' misses wait for that.

**Cause.** A worker, which also serves reads, waits up to 10 s for each answer of its plug-in process.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/hung-plug-in-stalls-every-heap`, which is expected to fail.
