# Moved field is not null

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `auto job = std::move(slot.waiting)` leaves the field set, so a job is paid three times.

**Cause.** A field is trivially copyable, so its move is a copy (include/farheap/unique_ptr.hpp:63).

**Fix.** Fields have [a real move and a destructor](../fields-that-move.md).

**Test.** `MovedFieldsTest.OneThatIsMovedInAWriteIsNull` and `FieldsModelTest.*`.

**Cost.** That of the new field.

**Tried and failed.** Nothing.
