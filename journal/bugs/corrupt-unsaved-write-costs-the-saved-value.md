# A corrupt unsaved write cost the saved value

**Found by** the simulator, once it excused `DataLost` only for a key that faults had left with no sound copy. It showed in one seed of 12,000.

**How it showed.** An owner crashed with a write on one member, where it became corrupt. The other was paused and replaced, and woke with the saved
value. Its copy was dropped, and the key threw `DataLost`. If that server was asked to stop instead, it never did.

**Cause.** A member took from an ousted copy only the very version that it had corrupt, and so did one that was checked before a stop.

**Fix.** A member that has taken no write since the other copy was whole knows that a version which that copy lacks was never saved. It takes that
copy's state of the key, in one step. Before a stop, the leader changes the shard's epoch, so that the member's acknowledgement no longer counts.

**Test.** `CorruptTail.*`.

**Cost.** Such a stop takes 3 s longer.

## During a repair that takes writes

The key was still lost if the new member had taken another write, since the ousted copy is then not known to be whole.

**Fix.** A stream is saved in order. So a member knows that a write is unsaved if it follows the newest that the owner has sent to that member.
If a pull brings such a write corrupt, the member goes back to the value that it replaced, which came in the same page.

**Test.** `CorruptTailInARepair.*`.

**Tried and failed.** Taking the ousted copy's value on the same evidence was ruled out on reading. That copy may lack a
saved write to the same key, which would give a stale value.

**What no fix can reach.** If the write does not follow one that was sent to the new member, it may have been saved by that member's predecessor.
While that one is gone, the older value could be a wrong answer, so the key throws `DataLost` (`IsNotTakenBackIfItMayHaveBeenSaved`).

The same holds if the new member dies and the paused server is admitted again. That server has been sent no write, and the source knows only its
watermark. Both hold the same bytes whether or not the dead member acknowledged the write (`IsDataLostIfTheNewMemberDies`).

## When the older value comes later

Nothing was taken back if the source could not pass the older value in the same page, as with two values of 33 MiB.

**Fix.** The fill remembers what came corrupt in such pages. It takes that back once the source has vouched for the last page of what it keeps.

**Test.** `CorruptTailInARepair.GivesWayThoughBothValuesExceedAFrame`.

**Tried and failed.** Taking a write back as soon as one older value arrives was ruled out on reading. A later page may bring a newer one.

## When no one copy knows

A returning server displaces its substitute, which alone knew that the write was unsaved. If it then died or was replaced, the next member asked each ousted copy, found none that was whole, and the key was lost.
A server that was whole by itself lost it too, if there was no other copy to ask (one seed of 8,000).

**Fix.** A fill adds up the epochs in which the write cannot have been saved: the spans of each copy that lacks it, its own included, and every epoch before an owner sent one of them a lower watermark.
If those reach the epoch since which this member has taken no write, it goes back to the value that the source kept. This replaces the rule for its own span and one twin's.

A substitute that has only pulled the write says so, and its span counts too (three seeds of 6,000).
A new owner must write nothing meanwhile. It waited only for copies that were no members, so it now waits for one that is catching up too (one seed of 12,000).

**Test.** `CorruptTailInACatchUp.*`, `CorruptTail.GivesWayToAReturnedServerThatANewOwnerWaitsFor`.

**Tried and failed.** Spans alone, with the newest of the twins' values, were ruled out on reading. That needs the returned server's word, and it may be dead, or have pulled the corrupt write itself.

A restarted copy merges a twin's tail without what that replaced, so it takes none of those writes back in this way. Marking them as pulled without undo also stopped its rollback, and lost a shard in one seed of 2,500.

## When the substitute's fill ended unheard

A substitute finished its fill, but was displaced before the leader had recorded that. It took itself for a complete copy, and no longer said that it had only pulled the write.
So its span was missing from the sum, and the key was lost. One seed showed it.

**Fix.** What a copy has pulled counts as its own only if the record gives it a span from the first epoch.

**Test.** `CorruptTail.GivesWayThoughTheSubstitutesFillEndedUnheard`.
