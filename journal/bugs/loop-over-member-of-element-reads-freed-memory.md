# A loop over an element's member reads freed memory

**Found by** the model that fixed [the same for `views::transform`](transform-by-member-reads-freed-memory.md).

**How it showed.** `for (int item : orders[0]->items)` compiles, and reads freed memory. With `MALLOC_PERTURB_` set, the program crashes.

**Cause.** `->` gives a copy that the stand-in owns. C++20 ends the temporary stand-in before the loop's first turn.

**Fix.** None yet. [The docs](../../docs/containers.md) say to name the stand-in first: `auto&& order = orders[0]`.

**Test.** `tests/known_bugs/loop-over-member-of-element-reads-freed-memory`, which is expected to fail.
