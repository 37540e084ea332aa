# Scattered damage ended a flash server

**Found by** a model-run check of clients' records under faults, before flash was released.

**How it showed.** With 80 flipped bits in each MiB of its file, a server ended as for a failed drive, though most of its values were sound. Such damage on two drives at once could have ended both servers of a shard.

**Cause.** Failures came "in a row" for four reasons that say nothing of the drive. Only the first use of a read counted as a success, so a second walk over recent reads had only failures. A failed read is made three times, so a batch's failures all end after its successes. Values that are known to be damaged are asked for again. And no write ever counted as a success.

**Fix.** A failed read counts only if it is that record's first, and no read has given a sound record since it began. A write that succeeds excuses earlier failed writes.

**Test.** `Flash.ScatteredDamageIsNoFailedDriveThoughItIsWalkedAgain` and the four after it.

**Cost.** None.

**Rejected on paper.** Counting every success. That mends only the first reason, and one hot value in the ring of recent reads would then vouch for a dead drive.
