# A retry on `Unavailable` applied steps twice

**Found by** an independent, model-run test of the client library.

**How it showed.** A retry loop around `update_many` changed 50 of 100 keys twice.

**Cause.** `OutcomeUnknown` derived from `Unavailable`, and did not say how far the call had got.

**Fix.** It derives from `Error`. A call that goes step by step throws `PartlyDone`, which has the number of steps.

**Test.** `PartlyDoneTest.ARetryGoesOnFromTheStepThatFailed`.

**Cost.** A program that wants both must catch both.

**Tried and failed.** Nothing.
