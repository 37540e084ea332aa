# A view of a moved result of `get` read freed memory

**Found by** an independent, model-run test of the fixes to stored types.

**How it showed.** `auto x = m.get(k); string_view v = *std::move(x);` dangled while `x` lived.

**Cause.** `*` on any rvalue gave a temporary copy.

**Fix.** A named result acts as a plain optional.

**Test.** `tests/statements/statements.txt`.

**Cost.** `*map.get(k)` copies the value.

**Tried and failed.** Nothing.
