# A replaced disk held up a repair for ever

**Found by** the simulator: `farheap-sim --forgets --absences --disks --seed 9201175`. It has not been shown on real processes.

**How it showed.** A lost shard's first member came back with an empty disk, under a new ID, and its old ID was forgotten. The shard's old copies returned, and no server was spare. Nobody pulled them, and calls never ended.

**Cause.** Only the first member pulls such copies. It loses that task once it is forgotten and *outlived* by another server at its address. But `Roster::judge` skipped a server whose port had been seen closed, so that one never counted as outlived.

**Fix.** An ended server is still judged while a later one has its address.

**Test.** `Judge.AReplacedDiskHoldsUpNoRepairThoughItsPortWasSeenClosed`, which fails without the fix.

**Cost.** Such a member's copy is now given up whichever the leader saw first. The others must still hold every saved write.

**Tried and failed.** Nothing.
