# Copy from guard frees holders object

**Found by** an independent, model-run test of the client library.

**How it showed.** Under a write guard on a page, a thread stores a copy of the page in a second map, and leaves the
page's SharedField alone. Another thread erases that copy before the guard ends. Nothing throws, the flushed style is
freed, and the page's own field becomes null. There is no fault.

**Cause**, with lines as in 0.3.0: OpenValue::adopt (src/containers/value_change.cpp:75) gives the copy the claim of the
open guard, which gets one back only as it ends. By then the object is gone, and line 269 clears the field.

**Fix.** None yet.

**Test.** `tests/known_bugs/copy-from-guard-frees-holders-object`, which is expected to fail.
