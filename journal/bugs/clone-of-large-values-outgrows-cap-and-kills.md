# Clone of large values outgrows cap and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `Heap::clone` of 20 MiB values is killed at a cap of 128 MiB with the default budget, in most tries. Values of 8 MiB or less pass, and so does a cap of 256 MiB with values of up to 50 MB.

**Cause.** A clone has pages of eight shards in flight, each with a whole value, and charges them to no budget.

**Fix.** A clone or an export follows [a loop's rule](loop-over-large-values-outgrows-cap-and-kills.md) for each container, with the same limit. `Heap::clone` first reserves room for two copies of the largest object, or half of the budget, from the program's runtime if it has one.

**Test.** `ReservationsTest.ACloneHoldsOneLargePage`, which counts `operator new` at two scales, one ten times the other.

**Cost.** Up to eight more round trips for each container, and large values are read one at a time. A clone evicts up to 128 MiB. Not measured.

**Tried and failed.** Nothing.
