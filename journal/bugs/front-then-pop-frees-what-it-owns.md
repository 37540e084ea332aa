# `front()` and then a pop freed what the copy pointed to

**Found by** an independent, model-run test of the library.

**How it showed.** `Job job = std::move(q.front()); q.pop_front();` freed 100 of 100 payloads, with no warning.

**Cause.** `front()` gives a copy, which owns nothing, and the pop's result was dropped.

**Fix.** `front()`, `back()` and `[]` no longer convert to an element with owning fields, and the error says to pop it or call `load()`. A real move could not help, since a proxy cannot tell `std::move(q.front())` from `q.front()`.
`at`, `get` and iterators give copies too. Until 0.7, an overload of `std::move` refused the constant ones, but could not refuse a named one. Now [every copy keeps its objects](../fields-keep-their-objects.md), and the overload has gone.

**Test.** `Refused.MOVED_FRONT_*` and `InheritedClaimsTest.*`.

**Cost.** `Job job = jobs[i]` needs `.load()`.

**Tried and failed.** `[[nodiscard]]` on the pop, which a cast silences.
