# Write through conditional is lost

**Found by** an independent, model-run test of the client library.

**How it showed.** `(c ? v[i] : other) += text` wrote to neither side.

**Cause.** `?:` converted the proxy to a temporary, which took the write.

**Fix.** A refused constructor from the other operand makes the conditional ambiguous.

**Test.** `(yes ? c[0] : other) += make<T>(5)` in `tests/statements/statements.txt`.

**Cost.** A conditional that only reads needs `T(v[i])` too.

**Tried and failed.** A deleted constructor, which [Clang ignores](../proxies.md#wrong-guesses).
