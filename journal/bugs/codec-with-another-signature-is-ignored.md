# Codec with another signature is ignored

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A `Codec` whose functions have other signatures is silently ignored.

**Cause.** A specialisation whose calls did not fit was taken for none.

**Fix.** One that has any member called `encode` or `decode` must have both as the manual gives them. That also refuses an `encode` that takes `out` by value, and so stored nothing.

**Test.** `Refused.DECODES_A_STRING`, `ENCODES_INTO_A_COPY` and `PRIVATE_CODEC`.

**Cost.** Such a program no longer compiles. Its roots open once the unused `Codec` is deleted.

**Tried and failed.** Nothing.
