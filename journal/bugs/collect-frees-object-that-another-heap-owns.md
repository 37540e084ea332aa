# `collect` freed an object that another heap owned

**Found by** an independent, model-run test of the manual's caveats.

**How it showed.** A field in heap A owned a flushed object of heap B. `Heap::collect("B")` freed it, and the field dangled.

**Cause.** B kept no record of owners elsewhere. The manual said to use `keep`, but nothing enforced that.

**Fix.** A store gives a value its claims at one place. If the value is in another heap, the object's heap there records that heap's name, in the round trip
that such a store already waits for. `collect` without `keep` then throws `UsageError`, and names it.

**Test.** `CollectorTest.NeedsToBeToldWhatAnotherHeapOwnsHoweverItCameToOwnIt`. It showed that the first fix missed a `Cache`, whose stores did not say which heap they went to.

An independent, model-run test then found a second way in: a swap of two sequences' or lists' elements moves bytes, and adopts nothing. `collect` freed what such a swap
had taken to another heap. The swap now makes the record too, before it takes its locks.

**Cost.** One small record for each owning heap. It is never erased, so `keep` is needed for good.

**Tried and failed.** A record for each object would need no `keep`. It was not built: every free would have to look for one, and a crash
would leave records that keep garbage for ever, which is what `collect` is for. Opening the other heaps to trace them fails if they are in use, or in another pool.

**What remains.** Release 0.4 recorded nothing, and its manual asked for `keep`. A plain `Ptr` in another heap owns nothing, and is like one in a file.
