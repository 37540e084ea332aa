# A corrupt unsaved write cost the saved value

**Found by** the simulator, once it excused `DataLost` only for a key that faults had left with no sound copy. It showed in one seed of 12,000.

**How it showed.** An owner crashed with a write on one member, where it became corrupt. The other was paused and replaced, and woke with the saved
value. Its copy was dropped, and the key threw `DataLost`. If that server was asked to stop instead, it never did.

**Cause.** A member took from an ousted copy only the very version that it had corrupt, and so did one that was checked before a stop.

**Fix.** A member that has taken no write since the other copy was whole knows that a version which that copy lacks was never saved. It takes that
copy's state of the key, in one step. Before a stop, the leader changes the shard's epoch, so that the member's acknowledgement no longer counts.

**Test.** `CorruptTail.*`.

**Cost.** Such a stop takes 3 s longer.

**Tried and failed.** Judging by the range of versions that the new member had taken was ruled out on reading. The ousted copy may then lack a
saved write to the same key, which would give a stale value.

**Left open.** The key is still lost if the new member has taken another write, or if the paused server is itself admitted
again and pulls the corrupt write over its own value. The ousted copy is then not known to be whole, and taking its value could be a wrong answer.
Going back to the value that the member keeps for undo might close the gap, and has not been tried.
`CorruptTail.KnownBugCostsTheKeyIfTheNewMemberHasTakenAWrite` is expected to fail.
