# `server drain` succeeded though a restart had ended the drain

**Found by:** An independent, model-run test of the operator's tools.

**How it showed:** A server with no disk crashed in its drain, and restarted. The command said that
it could be stopped, while it was taking shards again.

**Cause:** The command followed the old ID, whose shards were repaired away.

**Fix:** It fails once another process has the address, or if the drain has ended by the time that
no shard is left.

**Test:** `LastingDrain.IsSeenToHaveEndedOnceAnotherProcessHasTheAddress`.

**Cost:** None.

**Tried and failed:** Nothing.
