# Moved field is not null

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** `auto job = std::move(slot.waiting)` leaves the field set, so a job is paid three times.

**Cause,** from reading. A field is trivially copyable, so its move is a copy (include/farheap/unique_ptr.hpp:63).

**Fix.** None yet. One to try: A field with a real move.

**Test.** `tests/known_bugs/moved-field-is-not-null`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
