# `front()` and then a pop freed what the copy pointed to

**Found by** an independent, model-run test of the library.

**How it showed.** `Job job = std::move(q.front()); q.pop_front();` freed 100 of 100 payloads, with no warning.

**Cause.** `front()` gives a copy, which owns nothing, and the pop's result was dropped.

**Fix.** Only in part: `Owned` is `[[nodiscard]]`, so the compiler warns at the pop. A program that ignores that still loses the payloads. A full fix needs [a field with a real move](../owners-and-openings.md#a-field-with-a-real-move).

**Test.** `Refused.DISCARDED_OWNED`.

**Cost.** A pop that is meant to free needs `(void)`.

**Tried and failed.** Nothing.
