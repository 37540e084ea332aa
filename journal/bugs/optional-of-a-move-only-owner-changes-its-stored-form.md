# An optional of a move-only owner changes its stored form

**Found by** an independent, model-run comparison of type tags with 0.5.0's. No release had it.

**How it showed.** A struct with a `std::optional` of a move-only struct with an owning field was stored in parts by 0.5.0. It now counted as its own bytes, so it had another tag, and a program that stored one did not compile.

**Cause.** To ask whether a wrapper [would be trivially copyable but for its fields](../fields-that-move.md#stored-bytes), the library put a copyable type in the part's place. An `optional` or `variant` of a move-only type is not.
Decoding a part from its bytes also copied it.

**Fix.** The stand-in is move-only if the part cannot be assigned by copying, and such a part is moved out of its bytes. Six types in twelve wrappers now have the form that they had in 0.5.0, with GCC 12, the newest GCC and Clang 19.
A root that 0.5.0 stored opens whole.

**Test.** `MovedFieldsTest.AnOptionalThatCannotBeCopiedIsStoredInPartsAsInRelease05`.

**Cost.** None.

**Tried and failed.** Nothing else was tried.
