# A new program lost touch with a coordinator of 0.3

**Found by** an independent, model-run test of the operator's tools and upgrades. No release had it.

**How it showed.** After a repair and a coordinator's restart, the program never got a record again. After the
next server's death, every flush threw `Unavailable` in a healthy pool.

**Cause.** The program repeated `SavedNothing`, on which that release hangs up. Every new link was cut before
its `Watch` was answered.

**Fix.** A leader that takes the message says so in its answer to a `Watch`, and the program asks first. No
request that an older coordinator may hang up on is sent while a `Watch` is unanswered.

**Test.** `Hazard.AnOwnerSendsALeaderOfTheLastReleaseNothingThatItHangsUpOn`.

**Cost.** One more round trip before an owner tells of idle epochs.

**Tried and failed.** Nothing.

**Since 0.5** that release is [refused](../old-releases.md), and the code and tests for it are gone.
