# Write through a returned copy is lost

**Found by** an independent, model-run test of the client library.

**How it showed.** Writes through `range().front()`, `get_many`, `p.load()` and `get_or_compute` compiled, and did nothing.

**Cause.** They returned copies that were not constant.

**Fix.** They return constants, as do `load(&T::field)` and a `ListMap`'s `get`.

**Test.** `ReturnedCopy.IsConstant`.

**Cost.** Assigning the result to an existing variable copies it. Not measured.

**Tried and failed.** Nothing.
