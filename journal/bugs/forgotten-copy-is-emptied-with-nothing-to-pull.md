# A forgotten member's copy was emptied with nothing to pull

**Found by** the simulator: `farheap-sim --forgets --absences --disks --seed 73`, once [another fix](cut-off-server-gives-old-values-for-its-clone.md) had changed its history. It has not been shown on real processes.

**How it showed.** A lost shard's first member was forgotten, and its copy was emptied. The other member lost power before it saw that record. Every server came back with a sound disk, but nobody could vouch for the last epoch, so the shard needed `accept-loss`.

**Cause.** `Review::readmit` empties a forgotten first member so that the other may pull the returned copies. It asked only whether one of their servers could join. Here no returned copy could be pulled yet, so the emptying gained nothing, and destroyed the other member's only witness.

**Fix.** The member is emptied only once an ousted copy on another server is sound. If none ever passes its check, `accept-loss` gives up the absent member's copy, as before.

**Test.** `ForgottenFirstMember.KeepsItsCopyWhileTheReturnedOneIsInDoubt`, which fails without the fix.

**Cost.** None known. By reading, no repair could go on in that time.

**Later.** Beside a sound returned copy the member was still emptied, with the same stall. It now [goes only if the shard can spare it](../no-copy-goes-unless-spared.md):
`ForgottenFirstMember.KeepsItsCopyBesideSoundOnes*`.

**Ruled out on reading.** The leader could end the epoch first, wait for the other member to report that, and start the emptied span there, as it does for a copy in doubt. But a forgotten server may still take the owner's writes, so that span could claim writes that it had erased.
