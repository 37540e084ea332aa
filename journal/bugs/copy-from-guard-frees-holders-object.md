# Copy from guard frees holders object

**Found by** an independent, model-run test of the client library.

**How it showed.** Under a write guard on a page, a thread stores a copy of the page in a second map, and leaves the
page's SharedField alone. Another thread erases that copy before the guard ends. Nothing throws, the flushed style is
freed, and the page's own field becomes null. There is no fault.

**Cause**, with lines as in 0.3.0: OpenValue::adopt (src/containers/ownership/value_change.cpp:75) gives the copy the claim of the
open guard, which gets one back only as it ends. By then the object is gone, and line 269 clears the field.

**Fix.** The copy cannot be refused, since the guard's holder may still let go of the field. So it is a move, and the
end of its claim waits for the guard, as in [moved-field-dangles-after-crash](moved-field-dangles-after-crash.md). By
then the guarded field has an owner's place again.

**Test.** `LentClaimsTest.ErasingACopyOfAGuardedValueFreesNothing`.

**Cost.** A move takes one more spin lock as it opens and closes, and a free reads one more flag.

**Tried and failed.** Nothing.
