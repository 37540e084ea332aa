# Swap times out beside an update of a neighbour

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** A `swap` inside an `update` times out, if an update of a neighbouring element waits for that one.

**Promises.** "a call on one element is atomic" (docs/reference/containers.md), and an update "locks its object" and "may use
other objects" (docs/guides/porting.md). No page says that elements share a lock. No fault.
One thread swaps two new elements of a vector inside an update of a counter. Another updates a third element, and reads the
counter there. They have no element in common, yet both stand still for the timeout, and one throws Unavailable.
It takes a third element in the same chunk as one of the two, new or flushed. Unpacked elements and lists are not affected.

**Cause.** An update of a packed element holds the whole stage or chunk, which publish_position and try_swap_packed
(src/containers/sequence/sequence_swap.cpp) need.
Shows every time. In the control, the third element is in another chunk.

**A fix to try.** Run the callback on a copy, under a lease of the one element, as update_chunks does.

**Fix.** None yet.

**Test.** `tests/known_bugs/swap-times-out-beside-an-update-of-a-neighbour`, which is expected to fail.
