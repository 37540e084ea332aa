# A returned shard never fills

**Found by** the simulator: `farheap-sim --forgets --absences --seed 9200186 --disks`. It has not been shown on real processes.

**How it showed.** Rarely, after forgotten servers with disks return, a shard never gets a complete copy again. Its servers then
cannot stop, and calls can wait for ever.

**Cause.** The first member had an old disk, and an earlier span that could not pass. No watermark proved it old, so it was not refilled either, and only the first member may pull. Fresh seeds showed two more ways for a member to block a shard for good.

**Fix.** Such a copy is given up once no holder within reach can vouch for it, if copies that have passed hold everything. A forgotten first member whose address another server has is emptied if the others suffice. So is an unchecked member of a shard that is lost for good.

**Test.** `StuckCheck.AFillingMemberThatNobodyCanVouchFor*`, `OneReview.AForgottenMember*`, `OneReview.AnUncheckedMember*`.

**Cost.** A sound copy may be refilled if the holder that could vouch for it is down.

**Tried and failed.** Waiting for every holder's answer left the shards that named a dead one.
