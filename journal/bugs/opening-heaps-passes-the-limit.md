# Opening many heaps took a full pool past its limit

**Found by** a model's reading of the code, after [a related fix](pool-passes-its-limit-with-many-heaps.md).

**How it showed.** Only in a test of a replica. Each open added 96 KiB to what a full server counted as used.

**Cause.** A full pool must let programs in to free space, but had already sold the room for their connections.

**Fix.** A server counts one connection for each heap that it holds, whether or not the owner is connected.

**Test.** `Bound.OpeningHeapsAddsNothingToWhatAServerCountsAsUsed`.

**Cost.** A closed heap counts for 96 KiB more on each of its servers. The margin absorbs the first few dozen.

**Tried and failed.** Nothing.
