# Large struct overflows the stack

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A large struct overflows the stack inside the library's calls.

**Cause,** from reading. The headers put whole values on the stack, some twice (include/farheap/heap.hpp:99, 121; codec.hpp:51; guards.hpp:198). By reading, so do `detail::rewrite`, `Group::update`, `migrate_root` and a map's iterator.

**Fix.** None yet. One to try: Keep a value of over a few KiB that the caller does not get by value in ordinary allocated memory.

**Test.** `tests/known_bugs/large-struct-overflows-the-stack`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
