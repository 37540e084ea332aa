# A stored copy of a SharedField dangled once its object was unique again

**Found by** a model-run test of [the rule on fields](../fields-keep-their-objects.md), and then shown on 0.6.0.

**How it showed.** An update moved a `UniquePtr` into a `SharedField`, copied that out, and threw. The pointer got its object back and went into a `UniqueField`. The copy could be stored too, and dangled when the unique owner was erased.

**Cause.** A unique owner frees its object without a look at the count.

**Fix.** Such a pointer cannot go into a `UniqueField` while any local field names its object.

**Test.** `RefusedUpdateTest.AUniquePointerThatComesBackRespectsACopyOfItsSharedField`.
