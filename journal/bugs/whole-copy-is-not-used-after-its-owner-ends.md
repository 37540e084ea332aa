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

**Tried and failed.** Nothing.

## Why it stays open

If the owner and both members end before that word is stored, which takes under a second with a leader at work, the shard is lost and
the copy only stays on record. `LastCopy.KnownBugIsNotUsedIfTheOwnerDiesWithBothMembers` is expected to fail. It takes a paused server,
two dead ones and a dead owner, and P1 promises to outlast one server.

No fix is possible while two acknowledgements save a write. Take two runs that are the same up to the three nodes' last heartbeats. In
one the owner then saves a write, and in the other it does not. That write involves only those three, so every survivor has seen the same
in both runs. Using the copy in the second means using it in the first, where it gives a value older than a saved one.

So some survivor would have to hear of a shard's first write before it is saved. The replaced server is silent, and a pool of three has
no other, which leaves the leader. But open heaps must save with every coordinator down. A lease, after which the owner saves without
asking, does not end the bug either: if the three lose power, nobody knows whether they outlived it.
