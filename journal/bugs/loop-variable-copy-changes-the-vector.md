# A loop variable's copy changed the vector

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** `for (auto x : v) x *= 100` and `std::accumulate(first, last, v[0])` compiled, and overwrote flushed elements. So did
`std::ranges::max` over a view whose function returns `v[i]`.

**Cause.** [The earlier fix](ranges-max-overwrites-first-element.md) refused only `=`, and only on a copy of what an iterator gave.

**Fix.** One rule for all stand-ins: each is given as a constant, so a variable that is not constant is a copy, and every operator
and `swap` refuses it. `std::exchange(v[i], x)` compiles as a result, so a stand-in that is made by a move keeps its value once its source is written.

**Test.** `Refused.SCALED_COPY`, `DECREMENTED_COPY`, `SWAPPED_COPY`, `ACCUMULATED_INTO` and `MAX_OF_INDEXED`, and
`ElementRefTest.AnExchangeGivesTheOldValue`. The script no longer compiles, which is the intended outcome.

**Cost.** `auto x = v[i]; x = 1;` must become `auto&& x`. The error comes when code is generated, so `-fsyntax-only` does not show it.

**Tried and failed.** A `static_assert`. The constraints of `std::ranges::for_each` instantiate a generic lambda with a copy, so it
refused `[](auto&& x) { x *= 2; }`, as the earlier fix had refused `x = 0` there.
