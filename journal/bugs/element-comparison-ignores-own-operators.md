# Element comparison ignores own operators

**Found by** an independent, model-run test of the client library.

**How it showed.** `v[0] <= v[1]` and `std::sort` gave other answers than on a `std::vector`.

**Cause.** A proxy made every comparison from the element's `==`, and its `<=>` or `<`.

**Fix.** Each of the seven operators calls the element's own.

**Test.** `c[1] <= c[0]` in `tests/statements/statements.txt`, for `Gauge`.

**Cost.** None known.

**Tried and failed.** Nothing.
