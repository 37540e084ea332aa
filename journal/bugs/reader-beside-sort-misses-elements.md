# Reader beside sort misses elements

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A scan within a `sort` lacks a quarter of the elements.

**Cause.** A sort holds up writers, but readers take the chunks as they are (src/containers/sequence/sequence_rearrange.cpp).

**Fix.** A sequence counts its reorderings. A scan, an iterator, a loop over chunks or a query waits to begin while another caller is moving elements, and throws `UsageError` if one begins to later. `read` starts again by itself.

**Test.** `PassBesideSortTest`, `OwnSortTest`.

**Cost.** One more load for each element that an iterator reads. If the pool fails while elements are moving, loops wait for it.

**Tried and failed.** Two options were only weighed. Making every reader wait for the whole sort would stop local reads in an outage, and would not help a loop that had begun before. Making the sort wait for loops needs to know when an iterator is finished with.
