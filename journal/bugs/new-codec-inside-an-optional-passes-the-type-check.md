# New codec inside an optional passes the type check

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** A build gave a `Codec` to the type in a struct's `std::optional` field. `root()` accepted it, and 7 42 3 read as 704643072 768 0.

**Cause.** `shape_of` described a trivially copyable optional or variant as it lies in memory, where no codec runs. As a part of a struct that is stored part by part, `PartWriter` takes it apart and does run the codec.

**Fix.** Such a part also names a row that describes it as it is stored, and two layouts that both have one compare those. See [the decision](../layouts-of-stored-bytes.md).

**Test.** `LayoutTest.SeesACodecInAnOptionalOrVariantThatIsStoredPartByPart`, and `AgreesBothWaysWithOneThatHidesACodecInAnOptional` for 0.7's layouts.

**Cost.** A root with such a part gains one more view in its `layout` record, at its first opening.

**What is left.** A layout of 0.7 does not say whether there was a codec. So one that comes or goes in the same build as the upgrade is not noticed.
