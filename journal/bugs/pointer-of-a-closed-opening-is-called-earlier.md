# A pointer of a closed opening was said to be from an earlier one

**Found by** the program simulator, once it again required an error beside a close to say so: one seed in 2,000 with `--closes`.

**How it showed.** A put of a new `UniquePtr` beside a close threw `UsageError` about "an earlier opening", and advised adopting the object.

**Cause.** The process still had an older opening of that heap, fenced or inherited. Once the newer one had closed, pointers led to the older, and any other opening was taken for a later one.

**Fix.** The error says that the heap has been closed.

**Test.** `ReopenedOwnersTest.OneOfALaterOpeningThatHasClosedSaysSo`.

**Cost.** None.
