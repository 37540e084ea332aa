# Field in other heap dangles after crash

**Found by** an independent, model-run test of the client library.

**How it showed.** A map in one heap has a UniqueField whose object is in a second heap. The library accepts that, no
document forbids it, and both heaps are flushed. The program erases the entry and crashes a second later. The entry
comes back, and its flushed object is gone.

**Cause**, with lines as in 0.3.0: src/containers/ownership/ownership.cpp:29 and :37 hold the free for a barrier of the object's
heap, which starts by itself and does not save the holder's heap. ValueChange::adopt (value_change.cpp:249) never
compares the two.

**Fix.** Every change of a value now says which heap the value is in. Claims and marks on another heap's objects go to
that heap's background, which ends them after a flush of the value's heap (`background_flush.hpp`). Before a value gets
such a claim, the object and its mark are saved. Refusing these fields would have broken programs and heaps that have
them, and a write guard cannot refuse.

**Test.** `OtherHeapTest.*`, for nine ways of dropping a value.

**Cost.** Only where a value and its object are in different heaps, or one thread has owning values of two heaps open at
once: a round trip for each store or move, and background flushes.

**Tried and failed.** Nothing.
