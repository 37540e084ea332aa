# A disputed heap is removed without --force

**Found by** a model-run reading of the code.

**How it showed.** `heap remove` deleted a disputed heap whose owner was only disconnected. Shown only among model servers.

**Cause.** It asked only whether a server had the owner's connection.

**Fix.** It needs `--force` unless every history is closed, or its owner is known to have ended. A version and a frozen heap always do.

**Test.** `ForcedRecovery.AnOrphanIsRemovedOnlyByForceUntilItsOwnerHasEnded`.

**Cost.** None.
