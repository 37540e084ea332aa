# Field assigned twice in one write leaks

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `field = make_unique(...)` twice in one write leaks the first.

**Cause.** `=` on a field copies bytes (include/farheap/unique_ptr.hpp:63), and a write settles only the fields of its old and its final value (detail/owning_writes.hpp:72-90 and 254-259).

**Fix.** Fields have [a real move and a destructor](../fields-that-move.md), and `=` gives up the old claim.

**Test.** `MovedFieldsTest.EachAssignmentInAWriteFreesWhatItReplaces`.

**Cost.** That of the new field.

**Tried and failed.** Nothing.
