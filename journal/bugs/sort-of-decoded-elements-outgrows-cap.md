# A sort of decoded elements outgrows the cap

**Found by** an independent, model-run test of the client library.

**How it showed.** A sort of 32 MB of structs that each have a `std::set` kills a program with a budget of 64 MiB and a cap of 128.

**Cause.** A run is measured by its stored bytes, but is held decoded, which here is twelve times as much.

**Fix.** The sort estimates what each decoded element has allocated, through structs, standard containers and the other forms that the
library can take apart. It counts the larger of that and the stored size. [A class with private members](sort-of-opaque-elements-outgrows-cap.md)
still counts at its stored size.

**Test.** `SequenceMemoryTest.ASortCountsElementsAsTheyAreOnceDecoded`.

**Cost.** Such elements make more runs, and so may need another pass of merging. A short string counts for 31 B that it has not allocated.

**Tried and failed.** Nothing.
