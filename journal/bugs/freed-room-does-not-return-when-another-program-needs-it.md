# Freed room does not return when another program needs it

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** What an idle program has freed returns only after 10 s, though another gets `PoolFull`.

**Promises.** Ptr::free "gives its room back at the next flush, when the pool needs it, or after 10 s to a minute" (CHANGELOG.md),
and CORE-11: what other heaps do not use is recalled before PoolFull, in up to 3 s (docs/reference/failures.md). No fault.
One program fills the pool, frees every object, and idles. Another program then gets PoolFull for about 10 s.
journal/plain-pointers.md accepts the longer wait because "whoever needs the room can recall it".
Cause (inferred): Recall::tick (src/coordinator/capacity/recall.cpp) asks only heaps that still have credit, and this one has spent it all.
Shows every time. The control flushes after the frees.

**A fix to try.** Send the recall to every open heap on the full servers.

**Fix.** None yet.

**Test.** `tests/known_bugs/freed-room-does-not-return-when-another-program-needs-it`, which is expected to fail.
