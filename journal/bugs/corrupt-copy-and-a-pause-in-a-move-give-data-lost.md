# A corrupt copy and a pause give `DataLost` during a move

**Found by** an independent, model-run test of the pool.

**How it showed.** While a server with a corrupt value is drained and the sound one is paused, a read throws `DataLost`, and works a moment later.

**Cause.** The read asks the filling member, which relays the corrupt value and is shunned too. `may_be_mended` then wants every member complete.

**Fix.** A read that has found every member corrupt waits for as long as the leader keeps an ousted copy, whether or not the members
are complete.

**Test.** `CorruptCopy.IsNoLossWhileItIsDrainedAndTheSoundOneIsPaused`.

**Cost.** If every copy really is corrupt, `DataLost` comes only once the repair has ended.

**Tried and failed.** Nothing.
