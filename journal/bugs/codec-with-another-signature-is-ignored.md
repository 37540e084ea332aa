# Codec with another signature is ignored

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A `Codec` whose functions have other signatures is silently ignored.

**Cause,** from reading. `HasCodec` is just false for such a specialisation (include/farheap/storable.hpp:67), so the type is stored part by part. By reading, the same goes for a Codec with only `encode`, or whose functions are not static or are private.

**Fix.** None yet. One to try: Give the primary template a marker, and refuse a specialisation that has a member called `encode` or `decode` but does not satisfy `HasCodec`.

**Test.** `tests/known_bugs/codec-with-another-signature-is-ignored`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
