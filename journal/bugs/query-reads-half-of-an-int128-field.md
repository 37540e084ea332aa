# Query reads half of an int128 field

**Found by** an independent, model-run test of the library's calls.

**How it showed.** With gnu++20, a query read 64 bits of an `__int128` field.

**Cause.** Any integral type passed.

**Fix.** A `static_assert`.

**Test.** `Refused.WIDE_INTEGER_FIELD`.

**Cost.** None.

**Tried and failed.** Nothing.
