# `collect` freed objects behind a codec derived from `FieldCodec`

**Found by.** An independent, model-run test of an analyst's everyday use.

**How it showed.** A codec derived from `FieldCodec` and wrote its fields in hexadecimal. `collect` freed all
that it pointed to.

**Cause.** A codec counted as the library's own by its base class, whichever `encode` ran.

**Fix.** `FieldCodec` has an overload of `encode` that any `encode` of a derived codec hides. The check looks
for it. Layouts keep their kind, so stored roots still open.

**Test.** `HiddenPointersTest.ACodecThatDerivesFromFieldCodecCountsIfItHasItsOwnEncode`.

**Cost.** None.

**Tried and failed.** Nothing else.
