# A swap through `auto` lost an element

**Found by** an independent, model-run test of 0.4.0.

**How it showed.** `auto first = v[0]; v[0] = v[1]; v[1] = first;` turned 1, 2 into 2, 2. A pivot and `make_pair(v[0], v[1])` went wrong alike.

**Cause.** `first` is a stand-in, which read its element only when it was used.

**Fix.** A stand-in that is not constant gives the value that its element had when it was made. A constant one may be a copy or a reference,
so it throws once its own thread has changed the element by another path. [The design](../named-elements.md) has the options and the limit.

**Test.** `NamedElementTest.*`.

**Cost.** About half a nanosecond for a cached read, and 30 ns for a write. `auto&& x = v[0]; v[0] = 1; use(x);` now throws.
