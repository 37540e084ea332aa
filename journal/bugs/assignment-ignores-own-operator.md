# Assignment ignores own operator

**Found by** an independent, model-run test of the client library.

**How it showed.** `v[0] = 5` and `m[k] = 5` replaced a gauge, where its `operator=(long)` would have kept its peak.

**Cause.** A proxy's `=` took only a `const T&`, and stored its bytes.

**Fix.** `=` forwards its operand to the element's own operator, inside an update.

**Test.** `c[0] = 1` in `tests/statements/statements.txt`.

**Cost.** Assigning a struct that is not trivially assignable now locks it as `update` does. Not measured.

**Tried and failed.** Nothing.
