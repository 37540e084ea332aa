# Read-through pulls a taken-back corrupt write again

**Found by** an independent, model-run test of 0.7.0 on real processes.

**How it showed.** One server paused, the owner crashed, and its last writes went bad on the other. With servers hearing of records 50 ms late, 10 to 17 of 40 flushed keys threw `DataLost` for good. No server died.

**Cause.** The new member's fill took the corrupt write back, and ended. The owner heard of that first, and read the key there. The member still took itself for filling, and pulled the key again. The corrupt, newer version replaced the sound one, and nothing mended it.

**Fix.** A copy whose fill is done merges no more pages, and answers from what it has. Before that, a read's page brings nothing corrupt, since the fill may have passed that key already. [The design](../paired-replies.md) has the options.

**Test.** `FillingMember.PullsNothingOnceItsFillIsDone` and `LeavesWhatIsCorruptToItsFill`, each seen to fail without the fix. The script holds.

**Cost.** With no complete member in reach, a read whose page has a corrupt object waits for the fill.
