# Chained compound assignment writes nothing

**Found by** an independent, model-run test of the client library.

**How it showed.** `(v[0] += a) += b` on a class lost the second step.

**Cause.** The operator returned a copy that was not constant.

**Fix.** A slot's returns nothing for a class, and an unnamed guard's returns a constant.

**Test.** `(c[0] += other) += other` in `tests/statements/statements.txt`, and `ReturnedCopy.IsConstant`.

**Cost.** None known.

**Tried and failed.** Nothing.
