# A restart forgot a mend, and the sound copy was dropped

**Found by** reading, while the other bugs in the judging of copies were being fixed.

**How it showed.** In the simulator only. A fill pulled a corrupt value while the sound copy's server was paused. The filled
server restarted from its disk, the leader dropped the paused copy, and the key threw `DataLost`.

**Cause.** The list of objects to mend is kept in memory, so the damage note ended with the process.

**Fix.** The leader remembers the shard, and has a member walk it before any ousted copy goes. A new leader does so for each shard
that has such a copy.

**Test.** `ForgottenMend.*`.

**Cost.** One more walk of each such shard. Not measured.

**Tried and failed.** Nothing.
