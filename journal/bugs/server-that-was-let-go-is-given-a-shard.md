# A server that had been told to go was given a shard

**Found by** the simulator: seeds 466 and 7301028 of `--forgets --absences`.

**How it showed.** Servers with no disk were stopping while others were paused and forgotten. One became a member and left at
once. The shard then had a gap, and the holders of its older writes were let go too.

**Cause.** A draining server is a last resort for a repair. That included one whose permission to stop was already on its way.

**Fix.** A draining server is not chosen once this leader has let it go, nor until it has gone on running under this leader's
term, since an earlier leader may have.

**Test.** `LetGoServer.GetsNoShardThoughNoOtherCanTakeIt`. An earlier leader's permission has no forced test.

**Cost.** Just after an election, a repair that only a draining server can take waits about a second longer.

**Tried and failed.** Nothing.
