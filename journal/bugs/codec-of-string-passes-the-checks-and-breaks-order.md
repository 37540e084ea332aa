# Codec of string passes the checks and breaks order

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A `Codec<std::string>` passes a root's checks, and breaks the order of an `OrderedMap`.

**Cause.** Tags, ordered keys, pipelines and agents all take a `std::string` for its characters. So do the library's own records, whose templates a program's `Codec` could replace at link time.

**Fix.** Such a `Codec` does not compile. One for a struct with the string does the same job.

**Test.** `Refused.CODEC_OF_STRING` and `StricterLayouts.StringsThatHadACodecCanBeMigratedAsAStructWithIt`.

**Cost.** A program that had one must migrate its roots. A bare key or value opens as the bytes that the codec wrote, and a field migrates as a struct with that codec.

**Tried and failed.** Nothing. A new tag for such strings was not built: it would need the same migration, and leave agents wrong.
