# `emplace(o.id, std::move(o))` stored a spoilt key

**Found by** an independent, model-run test of the client library.

**How it showed.** 0 of 3 orders were found again, and one was dropped.

**Cause.** The key is a view, and the value was moved before it was read.

**Fix.** Calls that run the program's code copy the key first, with `copy_key` or `copy_key_bytes`. `ListMap::append` of a range does too.

**Test.** `BorrowedKeyTest.EmplaceReadsTheKeyBeforeItMovesTheValue`.

**Cost.** One copy of the key in such a call. It was not measured by itself.

**Tried and failed.** Copying every key, in a trial before this fix, added 5 ns to a 14 ns local `get`, so plain reads and puts still borrow theirs.
