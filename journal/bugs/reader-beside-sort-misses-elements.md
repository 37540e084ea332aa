# Reader beside sort misses elements

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A scan within a `sort` lacks a quarter of the elements.

**Cause,** from reading. A sort holds up writers, but readers take the chunks as they are (src/containers/sequence_rearrange.cpp).

**Fix.** None yet. One to try: Make readers wait.

**Test.** `tests/known_bugs/reader-beside-sort-misses-elements`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
