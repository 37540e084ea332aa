# A loop over a view of a map's keys read freed memory

**Found by** an independent, model-run test of the new proxies.

**How it showed.** `for (std::string_view k : map | std::views::keys)` gave 0 of 100 keys right. The new iterators caused it: 0.5.0 held.

**Cause.** The entry was a temporary, so the view gave its key by value, and that ended before the loop's body.

**Fix.** A named iterator of a map gives a constant reference to its own copy, as its `->` does.

**Test.** `PassingValuesTest.ViewsOfAMapsKeysAndValuesGiveConstantsThatLast`.

**Cost.** Such a reference outlasts one `++`, and changes at the second. That is a known issue, and its statement is among the exceptions of `tests/statements`. In 0.5 it changed at the first.

**Tried and failed.** The commit "Fix what the gate, the proxies and reads in groups had broken" wraps an entry's strings instead. That refuses the dangling view, but a number would need a wrapper too, which would silently break `printf` of a map's value.
