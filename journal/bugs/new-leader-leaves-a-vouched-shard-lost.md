# A new leader left a shard lost after its owner had vouched for a copy

**Found by** the pool simulator, once, in seed `610011250 --clones`: a read threw `DataLost` just after a record had made a replaced copy whole, and that record still said "lost".

**How it showed.** The seed no longer replays, not even at c13dd9c5, and 10,000 fresh ones with `--clones` had no failure. So a throwaway test ran 4,000 histories of just that kind: one idle shard, a paused server replaced,
and then both members' deaths, the sleeper's return, restarts of coordinators and cuts of the owner's links, in random order and at random gaps. Eight threw `DataLost` under a record that was whole and still said "lost", and later read right.
That the seed had this cause is likely, and not proved.

**Cause.** A leader does not know why an earlier one called a shard lost, so only a server that it has heard may undo that. It applied the rule to its own verdicts too. A new leader that had never heard the sleeper, and had no link to the owner,
called the shard lost. The owner's word then closed the gap, but the sleeper did not count until it woke, and the owner believed the answer.

**Fix.** A copy that the owner's word has just made whole cannot have been the reason for the verdict. It counts as it would in a shard that is not lost, so reads wait for it.

**Test.** `LastCopy.ThatANewLeaderHasNotHeardIsAwaitedOnceTheOwnerVouchesForIt`, which fails without the fix. All 4,000 histories then passed.

**Cost.** If only an earlier leader had proof that this server has died, reads throw `Unavailable` in place of `DataLost` until it restarts or is forgotten.

**Tried and failed.** Replaying the seed.
