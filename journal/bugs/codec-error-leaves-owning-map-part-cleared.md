# A `Codec`'s error left an owning map part cleared

**Found by** an independent, model-run test of the containers.

**How it showed.** A codec refused one of 5,000 values with `std::runtime_error`. `clear()` threw it, with some hundreds erased.

**Cause.** After its first erasure, `clear_owners` handed the rest to the background only for a `farheap::Error`.

**Fix.** It does so for any exception. The background drops what it cannot read, and the next flush reports the leak.

**Test.** `InterruptedClear.OfAMapGoesOnPastACodecsError`.

**Cost.** None.

**Tried and failed.** Nothing.
