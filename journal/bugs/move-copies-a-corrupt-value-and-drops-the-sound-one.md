# A move copied a corrupt value and dropped the sound one

**Found by** an independent, model-run test of replication.

**How it showed.** With one flipped bit on the copy that reads do not prefer, a rolling replacement of healthy servers
ended in `DataLost`.

**Cause.** Only a client's read checked a checksum. A fill took whatever its source had.

**Fix.** The filling member checks every object. It keeps a corrupt one as it came, so that it never reads as absent, and
asks the shard's other holders for those hashes before it goes on. Any holder's sound object of the same version replaces
it, as does a complete member's state. The fill waits for a complete member for as long as that is one, and for any other
holder for 2 s. A sound write also replaces a corrupt object of its own version, whoever sends it.

**Test.** `Damaged.AMoveWaitsForTheOtherMemberAndTakesItsSoundObjects`,
`ARepairTakesSoundObjectsFromAnOustedCopyButNoOlderOnes` and `ARepairWithNoSoundCopyCarriesTheDamage`.

**Cost.** A CRC32C of each value that a fill pulls, and a round trip for each corrupt one. A filling server of 0.3 checks nothing.

**Tried and failed.** Nothing.
