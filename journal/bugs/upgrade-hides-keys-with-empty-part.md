# An upgrade hid keys with an empty part

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A map keyed by `tuple<uint64_t, monostate>` worked on 0.3.0, but the new library found 3 keys of
1,000.

**Cause.** The fix of equal-variant-keys-with-monostate-differ wrote every empty part as zero. In a tuple it shares its
address with the number, so 0.3.0 had always written the number's lowest byte.

**Fix.** An empty part repeats the byte of a part that shares its address and is stored as in memory. Otherwise it is
zero. Equal keys still have equal bytes, and those that 0.3.0 stored alike by rule are found.

**Test.** `StorableTest.AnEmptyPartTakesTheByteOfANumberThatSharesItsAddress`.

**Cost.** Keys whose stray byte was steady only by luck come out of a loop, but not a lookup. The changelog has the
step.

**Tried and failed.** Nothing.
