# Field in other heap dangles after crash

**Found by** an independent, model-run test of the client library.

**How it showed.** A map in one heap has a UniqueField whose object is in a second heap. The library accepts that, no
document forbids it, and both heaps are flushed. The program erases the entry and crashes a second later. The entry
comes back, and its flushed object is gone.

**Cause**, with lines as in 0.3.0: src/containers/ownership.cpp:29 and :37 hold the free for a barrier of the object's
heap, which starts by itself and does not save the holder's heap. ValueChange::adopt (value_change.cpp:249) never
compares the two.

**Fix.** None yet.

**Test.** `tests/known_bugs/field-in-other-heap-dangles-after-crash`, which is expected to fail.
