# Map entry reference changes on increment

**Found by** an independent, model-run test of the client library.

**How it showed.** `const auto& [k, v] = *it; ++it; m.erase(k)` erased the next entry.

**Cause.** `*` gave a reference to the iterator's own copy, which `++` overwrote.

**Fix.** `*` gives a constant copy. What `->` gives lasts through one step, but still changes at the second.

**Test.** `const auto& [key, x] = *it` in `tests/statements/statements.txt`, and the line after it.

**Cost.** One more copy of each entry, and an iterator holds two. Not measured.

**Tried and failed.** Nothing.
