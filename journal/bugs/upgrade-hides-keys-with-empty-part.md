# An upgrade hid keys with an empty part

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A map keyed by `tuple<uint64_t, monostate>` worked on 0.3.0, but the new library found 3 keys of
1,000.

**Cause.** The fix of equal-variant-keys-with-monostate-differ wrote every empty part as zero. In a tuple it shares its
address with the number, so 0.3.0 had always written the number's lowest byte.

**Fix.** An empty part repeats the byte of a part that shares its address and is stored as in memory. Otherwise it is
zero. Equal keys still have equal bytes, and those that 0.3.0 stored alike by rule are found.

**Test.** `StorableTest.AnEmptyPartTakesTheByteOfANumberThatSharesItsAddress`.

## Keys whose stray bytes were steady only by luck

They came out of a loop, but not a lookup. So did those with unnamed bit-fields, which GCC allows.

**Fix.** A root `HashMap` whose key type has such a part reads its keys when it is first opened. It moves each entry to the bytes that a lookup
uses, and a record says that this is done. An `OrderedMap` compares decoded keys, and to a `Cache` such a key is a miss.

**Test.** `OldData.Keys*`, on an export that the real 0.3.0 wrote.

**Cost.** One pass over the keys of such a map, and one read at each later opening. Other key types pay nothing.

**Tried and failed.** All of these were ruled out on reading.

- Looking for other spellings at each miss: twelve unnamed bits give 4,096.
- Keeping one of two entries that 0.3.0 stored for one key. An export has no versions, so nothing says which is newer. Both stay, as they did in
  0.3.0: a lookup finds one, and a loop both. Since 0.7 [`root()` refuses such a map](../maintenance-never-guesses.md).
- Doing it in `heap upgrade`, which does not know the key's type.
