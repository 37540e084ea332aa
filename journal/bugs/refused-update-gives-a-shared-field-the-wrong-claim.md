# A refused update gives a shared field the wrong claim

**Found by** an independent, model-run test of the client library.

**How it showed.** An update moved a `SharedField` into a value that already shared its object, and threw. The field looked restored but owned nothing, so the repeat threw, and an erasure freed its object.

**Cause.** Sources were matched by object alone, so the value's old field, which has no claim to give, used up the source.

**Fix.** A source remembers which local claim left it, and gets that one. Failing that, a field with no claim never goes to a source that had one.
Copies of a `SharedPtr` cannot be told apart, so all that the update moved from get the object, as one family.

**Test.** `RefusedUpdateTest.OwnersOfOneObjectEachGetAClaimBack`.

**Cost.** Not timed. A move inside an update takes one more spin lock. Giving back a shared claim looks at each of the update's moves of that object.

**Tried and failed.** Matching by the local claim alone was dropped on paper: a `swap` makes a new one.
