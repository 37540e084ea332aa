# No write without credit

## The problem

Six known bugs had one cause. Journals, rewrites by a sort, overdrafts of guarded writes and the writes of an owner that had been cut off
all spent the repair headroom, which nobody counted. A server that then refused a write stopped its shard's saves, and a stream cannot take a
write back.

## Guarded writes

Others wait for the object, so the writer cannot wait for the network.

| Option | Verdict |
|---|---|
| A lower bound on overdrafts | Any bound adds up over heaps and owners. |
| No overdraft and no reserve | Readers of a hot key would wait 250 ms in each failover. Not built. |
| End the write, and hold it back until it has credit | A flush could then never end. Not built. |
| 4 MiB on each server, for every heap | 256 idle heaps would fill a 1 GiB server. Not built. |
| That reserve while a server has room to spare, and else a part of the purses' refill | Chosen |

Only a server knows how much all reserves take. A grant had a flag that no client read, and it now says that credit is short, so the wire format is unchanged.

At first an open did not wait for its first grant. `WaitingWrite.KeepsOtherWritersOut...` then failed once in 40 runs, since the pool was paused before the reserve had come.

The cost is in small or crowded pools. While one is down, a large guarded write that others wait for throws `Unavailable`, where it used to overdraw.

## Journals

| Option | Verdict |
|---|---|
| Each group buys its journal, or throws `PoolFull` | A full pool could not empty an `OrderedMap`, and groups on hot objects would use up their credit in an outage. Not built. |
| The outbox gets the room just before it sends | Exact, but too late to refuse a group that can never fit. Not built. |
| The heap holds room for one journal of all its unsaved groups, and borrows what it cannot buy | Chosen |

A claim already passed a server's allowance but not its capacity, so it serves as the loan, on servers of 0.4 too. A heap that gets only a part returns it.

The room is an upper bound, since a group's twins and shares may all land on one server. So three full servers of 24 MiB now refuse a group of 4 MiB that used to fit.

The first version gave all the room back when no group was unsaved. The next group then needed the background thread, and a test that holds that thread hung. An idle heap now keeps 64 KiB.

## Sorts

Keeping the credit of the erasures is not enough: a rewrite that shrinks the first half has given its room away before any refusal. So a sort pays for all its elements first.
If it cannot, it tells the servers to keep what it frees, erases the elements, and borrows where a server's share has grown.

## Broken links

Credit now outlasts a link. The cost is that a crashed program's heap keeps its credit until it is opened or removed. A program that only calls `exit` would too, so the exit returns it.

## What still has no credit

- The library's own small records, which have fixed bounds, and a merge of two nodes.
- The redo of a crashed owner's journal, on a server that has since restarted or joined the shard.
- A journal on a member that joins a shard while the pool is full.
- Writes for a member that is out of reach, which the leader counts instead.

## Tests that changed

These were changed by the author of the rule. [An independent check](changed-tests.md#paid-writes-and-other-changes-since-2748ab41) has the verdicts.

| Test | Change |
|---|---|
| `Credit.AnIdleHeapHoldsLittleAndACrashedOneNone` | It became `CrashedCredit.*`: no more than the idle heap held, and none after an open, a close or a removal. |
| The server's `Credit.NeverExceedsTheAllowanceAndLapsesWithItsOwner` | It became `...LapsesAtACloseOrAnOpen`. |
| `WaitingWrite.IsNotRefusedForAPoolThatWasFullAWhileAgo`, `LargeOverdraft.PastAServersAllowanceHasItRaised` | Both required an unpaid write while the pool was paused. They now require `Unavailable`, never `PoolFull`, and success once it is back. |
