# Two filling members never passed

**Found by** the simulator with `--disks --clones --absences`, in one seed.

**How it showed.** The power was cut while a shard had no complete member. Every disk came back sound, but the shard was `Unavailable` until an operator ran `accept-loss`. Nothing was lost.

**Cause.** An ousted copy had a tail that both members lacked, from epochs that they shared. They could pass only by merging it, and only a complete member merged an ousted copy's tail. Neither could be filled before it had passed.

**Fix.** If no member is complete, a filling one merges it too. The next owner reads every member's tail, and an unchecked member gives none, so those writes are levelled.
It still merges nothing from a copy that is set aside, or in a shard that is lost or uneven.

**Test.** `CopyCheck.WithNoCompleteMemberAFillingOneMergesAnOustedTail`.
