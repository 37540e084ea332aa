# A loop over a view of a map's keys read freed memory

**Found by** an independent, model-run test of the new proxies.

**How it showed.** `for (std::string_view k : map | std::views::keys)` gave 0 of 100 keys right. The new iterators caused it: 0.5.0 held.

**Cause.** The entry is a temporary, so the view gives its key by value, and that ends before the loop's body.

**Fix.** Strings and collections in an entry are wrapped as those of a set are, so that loop does not compile, and the error says to write `const auto&`.

**Test.** `PassingValuesTest.AViewOfAMapsKeysGivesCopiesThatGuardTheirOwnViews`.

**Cost.** In `auto [key, value]`, a string has a type that derives from `std::string`.

**Tried and failed.** Giving a reference into the iterator was written and dropped. It changes at the second `++`, which is the bug that the copy had fixed.
