# The drain of a dead server never returns

**Found by** an independent, model-run test.

**How it showed.** `server drain` printed "32 shards left" for ever, in a healthy pool.

**Cause.** A released copy stays on record until its server erases it.

**Fix.** The command fails once nothing else is left, and names `server forget`. Dropping the copies would give up a whole one that could yet be the last.

**Test.** `Versions.ASilentServersReleasedCopiesHoldNothingUp`. It checks the leader's answer, and the command was run on real processes.

**Cost.** None.
