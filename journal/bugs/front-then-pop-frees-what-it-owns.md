# `front()` and then a pop freed what the copy pointed to

**Found by** an independent, model-run test of the library.

**How it showed.** `Job job = std::move(q.front()); q.pop_front();` freed 100 of 100 payloads, with no warning.

**Cause.** `front()` gives a copy, which owns nothing, and the pop's result was dropped.

**Fix.** `front()`, `back()` and `[]` no longer convert to an element with owning fields, and the error says to pop it or call `load()`. A real move could not help, since a proxy cannot tell `std::move(q.front())` from `q.front()`.
`at`, `get` and iterators give constant copies, which a field cannot tell from any other. But `std::move` can: an overload refuses every constant with owning fields, and so a loop's `auto& job` too. So do the algorithm `std::move` and `std::make_move_iterator`, on a container's iterators.
A copy that the program has named, as in `Job copy = *map.get(k)`, stays a copy however it is moved, since it has the type of a value that does own (`RefusedUpdateTest.KnownBugAMoveFromANamedCopyTakesNothing`). Storing it elsewhere throws.

**Test.** `Refused.MOVED_*` and `Refused.MOVING_ITERATOR`.

**Cost.** `Job job = jobs[i]` needs `.load()`. A needless `std::move` of such a constant must go.

**Tried and failed.** `[[nodiscard]]` on the pop, which a cast silences.
