# One server from another pool stopped this one

**Found by:** An independent, model-run test of operators' mistakes.

**How it showed:** A drained server moved to another pool with its disk. That pool waited for the
first pool's servers, even after the newcomer had left.

**Cause:** Its roll had a higher number, so the leader took it for the newest, and passed it on to
every server.

**Fix:** Rolls have [an identity](../pool-identity.md). The server is refused, and both its log and
the status say why.

**Test:** `TwoPoolsOfAnyHome.OneServerOfTheOtherStopsNothing`.

**Cost:** A server that changes pools needs an empty `data_dir`.

**Tried and failed:** Nothing.
