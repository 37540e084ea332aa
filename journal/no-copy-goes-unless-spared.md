# No copy goes unless its shard can spare it

## The problem

[One judge](one-judge-of-copies.md) says whether a shard can spare a copy: two others at hand hold each of its writes. In 0.6.0 four paths went round it, each to keep a small pool saving. After each, one more failure lost the shard.

| The copy that went | How we knew |
|---|---|
| A recalled one with an earlier owner's tail | An expected-failure test |
| A recalled one whose server lacked room for a second copy | Reading. The placer asked for the whole shard's room, of a server that already held it. |
| A forgotten member's, that held up a repair | An expected-failure test |
| One on a server with no disk that was asked to stop, in a pool that could not take it | Real processes: SIGTERM and one crash lost a heap in a pool of two. |

## The rule

`Catalog::set_shard` refuses a change that drops a copy which the shard cannot spare, unless there is nothing to lose: its server is proved gone, has said that it has no usable copy, or has been written off. Only `accept-loss` goes round that.
A server with no disk stops only once no record needs it. The simulator fails a seed on either.

## A recalled copy with an earlier owner's tail

It may hold a write that was never saved, and that a later owner has read past.

| Option | Verdict |
|---|---|
| Keep it out, and wait for a spare server | Simple, but leaves one live copy where there could be two within seconds. It is the fallback. |
| Erase it if it can never complete the shard | First guess, and wrong. A member that has been written to no longer vouches for the copy, but if that write is unsaved, the owner's word can still make the copy whole. |
| Have each new owner set released copies aside too | The root cause, but programs of 0.6 would not do it. |
| Have the complete member remember where each owner's stream ended | Wrong if an owner crashes halfway through levelling, and a member that has restarted or joined since does not know. |
| **Compare each write of the tail with a complete member** | Chosen. It needs no history, no new message and no new log entry: the request and the way back are those of a mend. |

The copy gives up a write unless the member has it, or a newer one that is saved. A newer one that is not saved may yet be taken back, so what it replaced counts instead. The result holds for one owner and shard epoch.
It takes one round trip for each key of the tail, once.

It cannot settle a drop that the member lacks, since that may have been saved and forgotten, and the log has no entry that takes one back. The copy then stays out, as it does if it cannot reach the member.

Counting only the growth for *every* server with an ousted copy was built and taken out. It changed when a returning server rejoins in a full pool, which this rule does not need.

## A forgotten member

Where one member alone may pull from old copies, emptying it was the way to pass that task on. Passing it on and keeping the copy was ruled out on reading: if the member returns, each of the two may have pulled unsaved writes that the other never gets.
So it is emptied only if the shard can spare it, and otherwise the repair waits for it or for a spare server.

At first a second `forget` wrote it off, as it does for two other waits. One of 1,600 seeds with `--forgets` then lost a shard: the operator repeated the command on a paused server, and another died 25 ms later.
That way out is now kept only for a member whose address another server has taken, as when its disk was replaced.

## A stop

A server with no disk now waits for a place for each shard. Of the 192 shapes of `StopInAFullPool`, six had relied on leaving with a copy.

| Shapes | Why the drain stuck | Now |
|---|---|---|
| 2, with 64 shards on 6 full servers | The last shard was larger than any one gap. | Room is cleared for it, as for a repair. |
| 4, with 2 shards on 4 servers | Each server was over half full with its one shard. | The heap [cannot grow so far](bugs/fast-writer-passes-the-packing-limit.md). |

A first guess was that credit took the room, but letting the drain ignore credit moved none of the six.

A server whose disk has failed, with no spare server:

| Option | Verdict |
|---|---|
| It goes beside any sound twin | On real processes, the crash of a twin with no disk then took the heap. |
| It never goes | Built: it then outlived even the twin's disk. But a pool of two saves nothing until that server restarts, so one fault would need SIGKILL. |
| **It goes if the twin's disk works** | Chosen. Every saved write is on that disk, so only the loss of both disks loses one. |

## What it costs

- A pool of two with no disks needs a third server to restart one. SIGKILL still ends a server at once.
- After a pause, an owner's change and a second failure, with no spare server, saving can wait where it used to go on.
- A copy that cannot roll back to an owner's cutoff still goes, on its own server's word. It holds writes that an owner has read past, so it can be no source, and keeping it would end no `DataLost` of a shard.
  It could still have mended an object that proves corrupt on the last complete member. No copy failed to roll back in 600 seeds with `--absences`, half of them with disks.
- A replaced disk that is forgotten twice goes while other copies at hand hold every saved write, though perhaps only once. That is the operator's order, and the log asks for it by name.
