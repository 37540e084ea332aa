# `std::ranges::max` overwrote the first element

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** With libstdc++ 12, `ranges::max`, `ranges::min` and `inclusive_scan` wrote over a sequence's first element, and
`ranges::rotate` lost one element and doubled another.

**Cause.** They keep `auto x = *it` or `auto x = std::move(*it)` as if it were a value. A stand-in went on naming its element.

**Fix.** An iterator gives a constant stand-in, so one that is not constant was declared with `auto`. Assigning to that does not
compile, and the error says to pass `std::as_const`. A stand-in that is made by a move keeps the value for when it is moved from,
so `ranges::rotate` and `std::swap` are right. The script no longer compiles, which is the intended outcome for `max` and the scan.

**Test.** `Refused.ASSIGNED_*` and `ElementRefTest.AnElementThatIsMovedIntoAutoKeepsItsValue`.

**Cost.** `for (auto x : v) x = 0` must become `auto&& x`. A stand-in that is moved into a parameter reads its element once more.

**Tried and failed.** Giving `auto x = *it` a value of its own would make those algorithms compile and work, but that loop would then write
nothing, in silence.
