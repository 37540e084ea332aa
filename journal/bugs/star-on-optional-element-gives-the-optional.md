# Star on optional element gives the optional

**Found by** an independent, model-run test of the client library.

**How it showed.** `if (*v[i])` on optionals counted each `false` as true.

**Cause.** The proxy had a `*` of its own, which gave the element.

**Fix.** A slot refuses `*`, and an iterator gives the optional itself.

**Test.** `*c[0] ? 1 : 0` in `tests/statements/statements.txt`.

**Cost.** None known.

**Tried and failed.** Nothing.
