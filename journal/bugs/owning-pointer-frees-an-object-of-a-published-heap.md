# Owning pointer frees an object of a published heap

**Found by** an independent, model-run test of published heaps, inspection and metrics in 0.7.0.

**How it showed.** A reader adopted a `Ptr` with a `UniquePtr`, which ended. That process then got `NotFound` for the object, and exited with 74.

**Cause.** The gate refused the free, which was then left to a background task. Those passed every gate.

**Fix.** `HeapGate::try_pass` lets nobody into a published heap. The next `flush` reports the free that failed, as it does any other.

**Test.** `Readers.FreeNothingThroughAnOwningPointer`.

**Cost.** None.
