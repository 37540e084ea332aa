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

## Why the rest is `DataLost`

If the owner and both members end before that word is stored, which takes under a second with a leader at work, the shard is lost and
the copy only stays on record. `LastCopy.LimitIsNotTrustedIfTheOwnerDiesWithBothMembers` asserts that a read throws `DataLost`. It takes a paused server,
two dead ones and a dead owner, and P1 promises to outlast one server.

No protocol can close it, given three things that the pool promises:

1. A read is never older than a saved write.
2. Open heaps save while every coordinator is down, even if a server that has been replaced is still silent.
3. A pool may have three servers, and a link may be cut for any length of time.

Take three servers. The owner has seen the silent one replaced, and has saved nothing since. The owner and the two members now lose their
links to everything else, and later their power, so that nobody learns when they ended. In run A the program writes and flushes in between.
To those three nodes the cut looks just like dead coordinators and a silent server, so by 2 the write is saved. In run B the program
writes nothing. No message leaves the three in either run, so every survivor sees the same in both, and must answer a read in the same way.
By 1 it cannot use the old copy in A, and so it cannot in B, where that copy is whole.
`LastCopy.IsNotUsedAfterAWriteThatOnlyTheDeadKnewOf` is run A, with spare servers that are cut off too.

The proof does not say that every instance is beyond help. The first test has five servers, a live leader and deaths that are proved at
once, and either of two new protocols would save it. Neither was tried, since both put a new wait into the path of saving:

| Protocol | It helps when | Cost |
|---|---|---|
| A shard's first write after a replacement waits for the leader to store that it is coming, or for a lease to end | All three deaths are proved within the lease | With no leader, that save waits out the lease |
| That write waits for a fourth server, which the record names | The pool has one, and it survives | With no leader, one more silent server stops the shard's saves |

## An attempt, and why it failed

The members' last heartbeats had said that they had taken no write. So the leader was made to take a dead member's last such note as final, once the owner had gone too. That needs no new message and no wait, and
`LimitIsNotTrustedIfTheOwnerDiesWithBothMembers` then read the right value. But two other runs read a value older than a saved write: run A, and the new `IsNotUsedAfterAWriteThatNoHeartbeatToldOf`. That one needs no cut at all.
A write is saved in well under a millisecond, and the three end before the next heartbeat. A wrong answer is worse than `DataLost`, so the change was taken out.

The owner could also announce such a write to the leader without waiting, so that a link which closes in good order with no such word proves that there was none. That was ruled out on paper. A proxy between them can close in good order and drop the word, and the old value would be read.

If the shard took a save meanwhile, the sleeper's other keys are sound, but only the dead knew which those are. A living owner could know, if it kept every key that it writes for as long as a replaced server is silent. That memory has no bound, and the record has no
way to call single keys lost, so it needs a new design.
