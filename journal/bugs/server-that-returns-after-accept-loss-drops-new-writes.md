# A server that returns after accept-loss drops new writes

**Found by** an independent, model-run test.

**How it showed.** After `pool recover --force` and `accept-loss`, a missing server returned during the repair. It dropped new writes, and served the history that had been given up.

**Cause.** `accept-loss` went on under the same ID with a record that had no ancestors, and still named that server.

**Fix.** `accept-loss` seals a frozen heap. Only a clone, with a new ID, takes writes. See [One history](../one-history.md).

**Test.** `ForcedRecovery.ALongHistoryDoesNotUnsealAHeap` and `ForgottenWitnesses.AnOperatorIsWarnedAndCanCloneTheOlderCopies`.

**Cost.** The rescue needs a clone, and room for it.
