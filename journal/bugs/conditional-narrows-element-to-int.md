# Conditional narrows element to int

**Found by** an independent, model-run test of the client library.

**How it showed.** `ok ? v[i] : 0` turned 2.75 into 2.

**Cause.** Beside a class, `?:` takes the type of its other operand.

**Fix.** A refused constructor from any other kind of number makes the conditional ambiguous.

**Test.** `yes ? c[0] : 0` in `tests/statements/statements.txt`.

**Cost.** It needs `v.at(i)` or `T{0}`.

**Tried and failed.** A deleted constructor, which [Clang ignores](../proxies.md#wrong-guesses).
