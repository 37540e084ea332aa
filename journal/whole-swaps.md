# How is a swap saved whole?

A swap changed two chunks, and each was saved by itself, so a crash [lost a flushed element](bugs/crash-after-swap-loses-flushed-element.md).

| Option | Verdict |
|---|---|
| A `rearrange` of the two | Several round trips, and a copy of all that lies between. Kept for elements that are too large for a group. |
| Tie the chunks, and save them together only when either is saved | Ties are transitive, so a shuffle ties the whole vector, and no journal holds that. |
| **Queue both through the journal of groups** | Built. It needs no round trip while that has room. |

Only the last was built. Joining the two objects is not enough:

- A flushed value can move to a position that was pushed after the last flush, which a restart does not see. So the swap first publishes a header that shows both, and the header goes into the same group.
- In a list it can move to a node whose link is unsaved. A chain of new nodes has no bound, so the swap saves the list first.

Random swaps in a vector of a million numbers took 850 to 870 µs each, against 0.9 to 1.5 before, since each sends two chunks of 32 KiB through the journal.
That is from two runs of each, lightly optimised, with the pool on the same four cores of a busy machine. A journal of parts of objects would be far cheaper, but is a new format.

Swaps also wait in an outage once the room for groups is full. No design with a bounded journal avoids that.
Nothing can join two heaps, so such a swap throws.

## Why swaps still wait

A swap that never waited would have to tie its chunks, up to all that are resident. Saving those at one stroke takes as much room again in the pool, which a flush may not need, since it must work
in a full one. Buying that room beforehand is itself a wait. This was reasoned, and not built. `WaitingWrite.KnownBugSwapsOfLocalElementsWaitOnceTheRoomForGroupsIsFull` shows the wait.
