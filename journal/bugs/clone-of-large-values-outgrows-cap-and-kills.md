# Clone of large values outgrows cap and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `Heap::clone` of 20 MiB values is killed at a cap of 128 MiB with the default budget, in most tries. Values of 8 MiB or less pass, and so does a cap of 256 MiB with values of up to 50 MB.

**Cause,** from reading. A clone has pages of eight shards in flight, each with a whole value, and charges them to no budget (src/runtime/api/heap_image.cpp:18, 162).

**Fix.** None yet. One to try: Bound the pages by bytes, and charge them.

**Test.** `tests/known_bugs/clone-of-large-values-outgrows-cap-and-kills`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
