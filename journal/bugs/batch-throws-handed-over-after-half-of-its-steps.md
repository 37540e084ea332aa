# A batch threw `HandedOver` after half of its steps

**Found by** an independent, model-run test of the library.

**How it showed.** The callback of an `update_many` read another heap, which was handed over. The call threw `HandedOver`, which is safe to resend, with 143 steps saved.

**Cause.** Only `Unavailable` became `PartlyDone`.

**Fix.** So does `HandedOver`.

**Test.** `PartlyDoneTest.AnotherHeapsHandoverAfterAStepIsNotSafeToRepeat`.

**Cost.** None.

**Tried and failed.** Nothing.
