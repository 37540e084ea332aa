# A loop over an element's member reads freed memory

**Found by** the model that fixed [the same for `views::transform`](transform-by-member-reads-freed-memory.md).

**How it showed.** `for (int item : orders[0]->items)` compiles, and reads freed memory. With `MALLOC_PERTURB_` set, the program crashes.

**Cause.** `->` gives a copy that the stand-in owns. C++20 ends the temporary stand-in before the loop's first turn.

The same went for `order->items` on a `Ptr`, for a temporary guard, map iterator or `Owned`, and for `*map.find(key)`, whose loop read other objects' bytes.

**Fix.** `*` on a temporary gives a value, or a view that owns the pin. `->` does not compile where a member could be a range, and
`load(&T::field)` reads one field. [The design](../temporaries.md) has the options, and what C++ leaves open.

**Test.** `Refused.LOOP_IN_*`, `Refused.REFERENCE_FROM_WRITE_GUARD` and `TemporariesTest.*`.

**Cost.** Before C++23, `orders[i]->id` is refused too, if an order has a string or an array.

**Tried and failed.**

| Attempt | The loop | What was wrong |
|---|---|---|
| Delete `->` on a temporary stand-in, unless the element is flat | Does not compile | It missed flat types with arrays. It was undone when every program of 0.3.0 still had to compile. |
| Keep each copy until the same call site runs again in the same frame | Reads every item | 500 tasks that each read `docs[0]->id` once, from an element of 500 KB, kept 240 MiB outside the budget. Today they keep none. |
