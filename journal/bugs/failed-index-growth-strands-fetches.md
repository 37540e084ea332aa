# A failed growth of the index stranded fetches

**Found by** a model-run reading of the code.

**How it showed.** If the index had to grow in the midst of a batch of misses, and threw `std::bad_alloc`, reads of the batch's earlier keys waited out the timeout.

**Cause.** `Fetcher::start_all` claims every key's slot before it sends any. Later readers joined fetches that were never sent.

**Fix.** The key that finds no slot is treated as if no fetch were free, and so is tried again. The others are sent.

**Test.** `UnstartedFetchTest.*`, which throws from a pause point.
