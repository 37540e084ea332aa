# Two old disks proved each other behind, and both were erased

**Found by** a patched simulator, which [had shown](../old-disks.md) `DataLost` in the clone of a sealed heap. That patch and its seeds were not kept, so it was written again.
It takes an image of every disk amid the faults, lets the pool heal, takes all or two thirds of the disks back, runs `accept-loss`, and clones the heap if that is sealed.

**How it showed.** Of 1,800 seeds, 623 sealed the heap. In 15 the clone threw `DataLost`: `accept-loss` had called a shard lost and emptied both members, though in 13 an old disk had it whole.

**Cause.** Only a complete member's proof counts against an old disk, since only that could replace it. But "complete" was the record's word, and one image was from before its fill had ended.
Its watermark showed the whole copy to be behind, and the whole copy showed that it lacked the fill.

**Fix.** A copy that remembers being whole takes proof only from one that does too, or that has passed. A part still takes any complete member's proof, or it would pass for the whole.

**Test.** `OldDisks.GiveACloneThoughOneIsFromTheMiddleOfItsFill` failed before. 13 of the 15 seeds now give a clone.

**What is left.** In the other two, both images were taken while neither disk had the whole shard, so it is rightly lost. The earlier patch's other failure, a corrupt object, did not recur in 2,400 seeds.
The patch does not check how old a clone's values are.

## Also found, by reading the seal

A leader of 0.6 can name an owner of a sealed heap. `heap release` then ended a leader of 0.7 on its check that no sealed heap gets an owner. It now only takes that owner off the record.
`OldDisks.StaySealedThoughALeaderOf06NamesAnOwner` aborted before.
