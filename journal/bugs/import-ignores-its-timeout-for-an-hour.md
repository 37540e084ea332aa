# An import ignores its timeout for an hour

**Found by** an independent, model-run test of [the changes to recovery](../one-history.md).

**How it showed.** An import under an orphan's name waited in silence, in spite of `--timeout 3s`.

**Cause.** The wait that was meant for a repair went on through every `kRetry`.

**Fix.** It [waits on only for a repair](clone-is-thrown-away-if-a-repair-outlasts-its-timeout.md), and says so.

**Test.** `PoolRecovery.AnImportUnderAnOrphansNameEndsAtItsTimeout`.

**Cost.** None.
