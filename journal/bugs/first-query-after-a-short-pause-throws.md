# First query after a short pause throws

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** A reader was paused for 6 s. Its next query threw `UsageError`, in 10 readers of 10.

**Cause.** The pool had removed its scratch heap, and it lent a temporary from that before it had read the news. The next temporary replaced the heap, under the first.

**Fix.** The scratch heap's session ticks every 100 ms. After a gap of 250 ms, the least `owner_timeout`, the next temporary first asks the heap's servers, and a removed heap is replaced. See [the decision](../readers-never-write.md).

**Test.** `Readers.GetANewScratchHeapAfterAPause`, which holds the news at `heap.fenced`.

**Cost.** Ten wake-ups a second while there is a scratch heap, and one round trip after a pause.

**What is left.** By reading, a query can still get `Fenced` if it starts at the moment of the removal, or between the end of a partition and the leader's first answer.
