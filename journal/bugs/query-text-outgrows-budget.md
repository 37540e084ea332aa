# A query over text outgrew the budget

**Found by:** An independent, model-run test of the dataframes.

**How it showed:** A group-by that maps 150 zones to names was killed at four times its budget.

**Cause:** The [same registers](query-text-kills-servers.md), on each of the program's threads.
Neither the working memory nor the number of threads allowed for them, or for the text that a query
computes.

**Fix:** The evaluator is bounded as on a server, and is reserved from the budget. Threads and
batches shrink to fit computed text. If one part gives too much of it, the scan passes on a slice at
a time.

**Test:** `QueryMemoryTest.ManyChoicesAmongLongConstantsAndAColumn` and
`AgentCallTest.LongComputedTextComesInSmallBatchesAndInOrder`.

**Cost:** A scan that computes more than an eighth of its working memory in text for each part runs
on one thread, without the servers.

**Tried and failed:** Nothing.
