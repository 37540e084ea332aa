# Stops and snapshots that fresh seeds broke

Four of the [fresh seeds](seeds-after-the-rules.md) had four causes. Three were in the system, and one in the checker. Each has a forced sequence that fails without its change.

## A server left with a disputed heap

Seed 940005848. etcd went back, and a late commit gave the heap a second history. Only the history that the catalog refused named the server. So the leader counted no copy on it, and let it go with 19.

An orphan is worse. Both of its holders stopped at once, and the whole heap was gone, though the pool had promised to keep it for `heap adopt`. `server drain` had the same blind spot, and said that the server held nothing.

The rule: **a server is not empty while any disputed record names it, or while it reports a record that the leader has yet to judge.** `dispute_over_copies` says so for stops and drains alike. One that keeps its copies on a working disk still goes.

| Option | Verdict |
|---|---|
| The leader waits, and names the command | Chosen. An orphan that nobody wants now holds up a stop until it is removed. |
| The server refuses to go while its own record names it | Not built. It cannot tell a shard that is lost beyond doubt, and it does nothing for a drain. |
| Move the disputed copies | Not built. A disputed heap must not change. |

Tests: `Stop.ServersWithNoDisksKeepAHeapThatEtcdLacksUntilItIsAdopted`, `Doubts.NoDrainCallsAServerEmptyWhileItHoldsAnOrphan`.

## The checker judged by an old record

Seed 940007960 gave the same violation, and the first guess was the same cause. It was not. Record 17, which no longer named the server, was in etcd and waited for two paused witnesses. etcd was then restored. No server had 17 yet, so the checker went back to 16.
A witness woke, and the leader published 17 and let the server go. Every shard had two complete copies elsewhere, and the pool was rebuilt from 17.

No leader can avoid that, since etcd can go back just after its last write. The stop check now follows a record that servers have got since, if it descends from the one that the checker knows. A fork is no excuse, so the first seed would still fail.

Test: `Stop.ByARecordThatEtcdLosesBeforeItIsPublishedLosesNothing`.

## A permission that nobody got

Seed 930011934. The leader marks a server as let go, stores that, and judges again before it answers. If a twin had died meanwhile it refused, but kept the mark. Such a server counts as nobody's twin. Two of them came to share a shard, and waited for each other for good.
A permission that was lost with its link did the same.

The mark now goes at the next obstacle, unless the permission may have arrived or yet may. A server that asks again on a new link has not got it, and cannot. Setting the mark only when answering would be simpler, but the witnesses are chosen by it, and must change before the server goes.

Tests: `StopWithAnUnusedPermission.*`.

## A snapshot with one copy

Seed 940011857. A delay kept one of two servers out of the freeze, and the reader made do with the other. That one had a corrupt value, which the scrubber had not reached. The error blamed failed servers.

A clone or an export starts again after that error, so users lost only time. But that is all of the copy's time, where another freeze costs the owner 100 ms at most. So a reader whose server answered the greeting and was then late now tries twice more, if 4 s of its timeout are left.
A server that is late three times still leaves one copy, and the error now names the corruption.

Tests: `Snapshot.IsTakenAgainIfACopyIsLateForTheFreeze`, `Snapshot.WithOneCopySaysThatItIsCorrupt`.
