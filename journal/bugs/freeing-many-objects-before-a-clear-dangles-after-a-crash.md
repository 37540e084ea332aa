# Freeing many objects before a clear dangles after a crash

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A program freed the 100,000 objects that a map pointed to, on a budget of 32 MiB, and crashed a second later, just before its `clear()`. The restart found every pointer, and no object. The manual gives it 10 s.

**Cause.** Each held erasure takes an entry and a place in a list. Once the list takes a 32nd of the budget, a barrier releases them all, however young.

**Fix.** While a plain free is young, a long list is shortened and not released. The erasures of objects become [bits in a set](../deferred-frees.md), which misses consult, and a later barrier turns them back into erasures. That entry has the options, the cost, and the cases that are still open.

**Test.** `LongListTest.OfFreesSavesNone`, which fails without the fix. The script held on the fixed build. Three more check that such objects stay hidden, and are freed by a flush or in time.
