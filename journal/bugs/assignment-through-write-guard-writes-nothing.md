# Assignment through write guard writes nothing

**Found by** an independent, model-run test of the client library.

**How it showed.** For a string or vector, `*guard = value` and `*p.write() = *q.write()` compiled, and wrote nothing.

**Cause.** `*` gave a view, which `=` only pointed elsewhere.

**Fix.** A named guard's span is constant, and an unnamed guard's view refuses `=`.

**Test.** `ReturnedCopy.IsConstant` and `Refused.ASSIGNED_UNNAMED_GUARD`.

**Cost.** None known.

**Tried and failed.** Nothing.
