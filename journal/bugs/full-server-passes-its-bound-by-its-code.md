# A full server passed its bound by its own code

**Found by** a run of the whole suite.

**How it showed.** `ServerBound.AFullServerOverwritesAndReadsLargeObjectsForSeveralPrograms` failed once, and its output was lost. On a busy machine it then failed 20 of 124 runs of a Clang build, with peaks of 356.0 to 357.8 MiB against a bound of 356.

**Cause.** The plan allows 16 MiB for code and libraries, and 21.6 MiB of them were resident. Much was touched only by the loader and by the constructors of libraries that a server never calls.

**Fix.** A server unmaps its read-only pages once as it starts. 16.3 MiB come back.

**Test.** `StartupPages.LeaveTheResidentSet`, and the test above, unchanged.

**Cost.** Some more page faults at the start.

**Tried and failed.** Raising the allowance was rejected on paper: a server of 1 GiB with four workers could no longer hold its capacity within its bound.
