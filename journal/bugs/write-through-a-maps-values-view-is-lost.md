# Write through a maps values view is lost

**Found by** an independent, model-run test of the new proxies and owners.

**How it showed.** `auto& row = *map.get(key)` compiles, and dangles.

**Cause,** from reading. EntryIterator::operator* (include/farheap/detail/map_parts.hpp) gives a prvalue, and elements_view then returns a copy that is not constant. It is also the cause of loop-over-a-maps-keys-view-reads-freed-memory. Cause of 4: get() returns a constant optional, whose `*` gives `const T&&`, to which `auto&` binds.

**Fix.** None yet. One to try: Return `const value_type&` from the iterator again. For 4, return a class derived from optional whose `*` and value() on an rvalue give a constant copy, which a reference or a range `for` keeps alive.

**Test.** `tests/known_bugs/write-through-a-maps-values-view-is-lost`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
