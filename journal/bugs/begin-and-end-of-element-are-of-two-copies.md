# Begin and end of element are of two copies

**Found by** an independent, model-run test of the client library.

**How it showed.** `v[i].find(x) != v[i].end()` on a constant vector was true for an absent `x`. `it->begin(), it->end()` crashed.

**Cause.** Each call made a copy of its own, whose iterators could be taken.

**Fix.** `at()` and a constant `[]` give a wrapper with no such members, a sequence's iterator has no `->`, and `*it` gives no iterator until it is named.

**Test.** `c.at(0).end() - c.at(0).begin()` in `tests/statements/statements.txt`, and the lines like it.

**Cost.** `v.at(i).field` needs `load` if the type may hold a string, array or container.

**Tried and failed.** Nothing.
