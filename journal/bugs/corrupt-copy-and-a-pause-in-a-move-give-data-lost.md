# A corrupt copy and a pause give `DataLost` during a move

**Found by** an independent, model-run test of the pool.

**How it shows.** While a server with a corrupt value is drained and the sound one is paused, a read throws `DataLost`, and works a moment later.

**Cause.** The read asks the filling member, which relays the corrupt value and is shunned too. `may_be_mended` then wants every member complete.

**Fix.** None has been tried yet.

**Test.** `tests/known_bugs/corrupt-copy-and-a-pause-in-a-move-give-data-lost`, which is expected to fail.
