# A recalled copy was erased on a dead member's word

**Found by** reading `KeptCopies::make_way`, and then shown in the simulator.

**How it showed.** A move had ended, and the leaver still had its whole copy. One member fell silent, and the other died just as the
leader noticed. With no spare server, the leader had the leaver erase its copy in order to join again, and the shard was lost.

**Cause.** A member counted as alive while its last heartbeat was on time, which it is for half a second after its death.

**Fix.** The member must have answered the recall, and have been heard for a second after the one that failed.

**Test.** `LastCopy.ThatIsRecalledDoesNotMakeWayOnTheWordOfAMemberThatHasDiedToo`.

**Cost.** Saving can wait a second longer, where the only spare server has a recalled copy or one that lacks values.

**Tried and failed.** Nothing.
