# An old version is never removed after a server dies

**Found by** an independent, model-run test.

**How it showed.** A version with no reader stayed, and the next build got `PoolFull`.

**Cause.** The later version had to have no former member on record, and a dead server's released copy stays there.

**Fix.** The later version must have two sound members in each shard, whatever else is on record.

**Test.** `Versions.ASilentServersReleasedCopiesHoldNothingUp`.

**Cost.** None.
