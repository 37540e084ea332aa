# Field assigned twice in one write leaks

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `field = make_unique(...)` twice in one write leaks the first.

**Cause,** from reading. `=` on a field copies bytes (include/farheap/unique_ptr.hpp:63), and a write settles only the fields of its old and its final value (detail/owning_writes.hpp:72-90 and 254-259).

**Fix.** None yet. One to try: At the end of a write, drop what it made and did not store.

**Test.** `tests/known_bugs/field-assigned-twice-in-one-write-leaks`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
