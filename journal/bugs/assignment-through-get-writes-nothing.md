# Assignment through get writes nothing

**Found by** an independent, model-run test of the client library.

**How it showed.** `m.get(k)->cents += 50` compiled, and wrote nothing.

**Cause.** `get` returned an optional that was not constant.

**Fix.** Every map's, cache's and group's `get` returns a constant.

**Test.** `ReturnedCopy.IsConstant`.

**Cost.** `V x = *m.get(k)` copies where it moved. Not measured.

**Tried and failed.** Nothing.
