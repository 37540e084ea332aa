# A loop over an element's member reads freed memory

**Found by** the model that fixed [the same for `views::transform`](transform-by-member-reads-freed-memory.md).

**How it showed.** `for (int item : orders[0]->items)` compiles, and reads freed memory. With `MALLOC_PERTURB_` set, the program crashes.

**Cause.** `->` gives a copy that the stand-in owns. C++20 ends the temporary stand-in before the loop's first turn.

**Fix.** None. [The docs](../../docs/containers.md) say to name the stand-in first: `auto&& order = orders[0]`. Clang 19 warns of the loop,
since `->` is marked `lifetimebound`. GCC 12 does not.

**Test.** `tests/known_bugs/loop-over-member-of-element-reads-freed-memory`, which is expected to fail.

**Tried and failed.**

| Attempt | The loop | Why it was undone |
|---|---|---|
| Delete `->` on a temporary stand-in, unless the element is flat | Does not compile | Nor does `orders[i]->id`, which 0.3.0's docs show, for any element with a string. |
| Keep each copy until the same call site runs again in the same frame | Reads every item | 500 tasks that each read `docs[0]->id` once, from an element of 500 KB, kept 240 MiB outside the budget. Today they keep none. |

## Why it stays open

`int id = orders[0]->id` and the loop make the same calls: `[]`, `->` and the stand-in's destructor. The library is not told which
member is taken, or when the loop ends. So it must refuse both, free the copy under both, or keep it for both with no bound.
