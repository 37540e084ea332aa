# Storing a copy fails once its holder was evicted

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A program copied a draft out of its order, erased the order, and stored the draft elsewhere. That worked while the draft was local. Otherwise the store threw `UsageError`, and the copy freed the text as it ended.

**Cause.** A copy inherits its claim when its holder is freed, and a remote holder is freed in the background. The store found no claim, and did not wait.

**Fix.** A store, an assignment under a guard or an `exchange` that would refuse a copy first waits for the frees that are pending, until the copy has inherited. It does not wait for frees that may be waiting for the caller's own write.

**Test.** `ShownFieldsTest.ACopyIsStoredThoughItsHolderWasRemote` and `SoItIsUnderAWriteGuard`.

**Cost.** A copy that is rightly refused waits for those frees first, with its key held. In an outage it throws `Unavailable` in place of `UsageError`.
