# A vouched class with a private owning field did not compile

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** With GCC 12, `root()` of such a class was an error.

**Cause.** Its layout was probed by a cast from bytes, which needs a trivially copyable type.

**Fix.** The probe is skipped for any other.

**Test.** `UnstoredFieldsTest.*`, built with GCC 12.

**Cost.** A root no longer notices that such a class's padding has moved.

**Tried and failed.** Nothing.
