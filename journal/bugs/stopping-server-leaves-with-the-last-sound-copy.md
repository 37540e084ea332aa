# A stopping server left with the last sound copy

**Found by** an independent, model-run test of the disks, and the simulator.

**How it showed.** A had no disk, and was paused and replaced. Its twin came back from a power cut with a damaged disk. A was
asked to stop, was let go after 15 s, and a third of the keys threw `DataLost`.

**Cause.** The leader took the record's word that the twin was complete. It also had checksums checked only if the leaver was a
complete member.

**Fix.** A twin counts only if it is at hand by [the one verdict](../one-judge-of-copies.md). A server that takes its copies away
waits for the twin's checksums whatever part it has in the shard.

**Test.** `Judge.AServerWithNoDiskStaysWhileTheCompleteMemberIsInDoubt`, `Judge.AnOustedCopyMendsTheMemberBeforeItsServerStops`.

**Cost.** Such a stop waits until the twin has passed or been refilled.

**Tried and failed.** Asking the same of a server that keeps its disk. In a rack's restart each server is briefly its neighbours'
substitute, and then waited for walks that protect nothing.
