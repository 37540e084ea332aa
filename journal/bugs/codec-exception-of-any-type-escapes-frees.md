# A Codec's exception of any type escaped the frees of owned objects

**Found by** a model that read the code while it fixed a related bug.

**How it showed.** No program has been seen to meet it.

**Cause.** Those frees caught only `std::exception`. Anything else would end the process in a `noexcept` call, or leave
a `clear()` after it had taken effect.

**Fix.** Such an exception becomes an `Error` where an owned object is decoded, and the freeing of cut-off elements
catches everything. The next flush reports it.

**Test.** `FreeingCodecTest.AnOwnedObjectIsFreed` and `AVectorIsCleared`.

**Cost.** None.

**Tried and failed.** Nothing.
