# Bit field of a large struct passes the layout check

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A changed bit-field of a large struct is not noticed, so a new program misreads the root.

**Cause,** from reading. bit-fields are located only up to `kMaxCastBytes` (include/farheap/detail/bit_fields.hpp, `locate_bit_fields`), but `has_nameless_fields` in detail/vouching.hpp does not ask for vouching beyond that.

**Fix.** None yet. One to try: Drop the limit, with the specimen off the stack, or require vouching for such a struct.

**Test.** `tests/known_bugs/bit-field-of-a-large-struct-passes-the-layout-check`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
