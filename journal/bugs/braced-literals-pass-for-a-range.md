# Two literals in braces passed for a range of chars

**Found by** an independent, model-run test of the standard calls, before their release.

**How it showed.** `set.insert({"red", "green"})` compiled, and crashed. `map.insert({{"a", "b"}, {"c", "d"}})` compiled in the same way.
And `lists.append(key, "abc")` on a `ListMap` of `char` added four elements.

**Cause.** With no overload for a list, two literals made one string, from the first's address to the second's. A literal is also a range that ends in its zero.

**Fix.** Maps and sets take a list, as the standard ones do. `ListMap::append` refuses a literal, and names `string_view`.

**Test.** `StandardCallsTest.TwoLiteralsInBracesAreNoRangeOfChars` and `Refused.APPENDED_LITERAL`.
