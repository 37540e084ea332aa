# A shared copy dangled beside a unique copy

**Found by** an independent, model-run test of the client library.

**How it showed.** An object went from a `UniqueField` to a `SharedField`. Old copies of both were assigned through guards, before
and after the original was erased. Erasing the unique copy freed the object under the other.

**Cause.** The last shared claim took the place of the unique copy's extra owner. The shared copy then only added to the count,
which a unique field never reads.

**Fix.** A shared claim never takes a unique field's extra owner away, so an object that has had both kinds at once is not freed by
the unique one.

**Test.** `SharedFromUniqueTest.GuardedCopiesOfBothKindsEachKeepTheObject`.

**Cost.** If an `update` shares a unique field's object, stores it and throws, only `Heap::collect` frees the object.
