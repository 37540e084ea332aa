# A whole copy was not used once the owner that saw it replaced had ended

**Found by** reading the fix of [whole-ousted-copy-is-not-used](whole-ousted-copy-is-not-used.md).

**How it showed.** A paused server was replaced under an idle owner, which then closed the heap or crashed. Both members
died, and the shard was lost though the paused server woke with all of it.

**Cause.** Only the owner could say that it had saved nothing since.

**Fix.** A write needs every member, so any one of them can say so too. Members report since which shard epoch they have
taken no write and been asked for no tail (`src/protocol/idle_note.hpp`). When the owner has gone, the leader changes
the shard's epoch, which makes that word final, and stores the longer span.

**Test.** `IdleCopy.IsWhole*`. `IdleCopy.IsNotTakenForWholeAfterAWrite` guards the other side.

**Cost.** Up to two more records for a heap with idle shards in repair, and 29 bytes in a heartbeat for each such shard.

**Left open.** If the owner and both members end before that word is stored, which takes under a second with a leader at
work, the shard is lost and the copy only stays on record. No fix is possible while saving needs no leader: every surviving node has
seen just what it would have, had the owner saved a write in its last moment.
`LastCopy.KnownBugIsNotUsedIfTheOwnerDiesWithBothMembers` is expected to fail.

**Tried and failed.** Nothing.
