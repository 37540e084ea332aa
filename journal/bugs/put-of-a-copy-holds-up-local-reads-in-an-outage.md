# A put of a copy holds up local reads in an outage

**Found by** an independent, model-run test of the fixes for 0.8.

**How it showed.** With the servers paused, a put of a copied field whose holder was remote waited for that holder's free. A `get` of the key waited with it, for the whole timeout. No release had this.

**Cause.** The [new wait](storing-a-copy-fails-once-its-holder-was-evicted.md) holds the key's write pin, and did not heed its readers.

**Fix.** It is a guarded wait, as one for credit is. Once a reader has waited 450 ms, the write throws `Unavailable` with nothing changed, and can be repeated. Waiting before the pin is taken was rejected: only the old value shows whether the copy needs to wait at all.

**Test.** `ShownFieldsTest.AStoreThatWaitsForThatGivesWayToAReader`. The same wait ran into the timeout if the caller had a read guard on a temporary that had ended. Such a caller now waits for no temporary: `AStoreDoesNotWaitForATemporaryThatItsOwnGuardKeeps`.

**Cost.** That reader still waits 450 ms, as one beside a growing write can.
