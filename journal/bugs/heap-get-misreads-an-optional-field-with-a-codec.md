# `heap get` misreads an optional field with a codec

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** A stored 1001 printed as 256263, with status 0.

**Cause.** The layout [hid the codec](new-codec-inside-an-optional-passes-the-type-check.md), and `ValueReader::take` read a count and an encoding as the struct's own bytes.

**Fix.** Values and keys follow the row that says how the part is stored, from the first view that has one. Where no view says, and the part is more than numbers and pointers, the value is shown in hexadecimal.

**Test.** `Inspect.ACodecInAnOptionalIsSeenOrTheValueIsShownAsBytes`.

**Cost.** A value of 0.7 with an optional, variant or pair of a class or enumeration is in hexadecimal even if it has no codec, until an owner of a later release opens its root.
