# An owner belongs to one opening

## The problem

An owner knew only its heap's ID. After a takeover or a fork, the process could open the heap again and find the object back in a stored value,
while the old owner still lived. Three cases freed flushed objects so: through an `Owned`, a `SharedPtr` and a write guard.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Refuse to open a heap while its old owners live | `Fenced` tells the program to open it again, often with a job in hand. |
| Mark only `Owned` and the pointers | It misses guards, and frees that are handed to the background. |
| Keep claims across a clean close | The manual never allowed it, and another process may have adopted the object meanwhile. |
| Each claim carries its opening's number | It fits in the padding of `Claim`, and `end_claim` checks it for every free. |

A field has no room for the number, so its [local claim](fields-that-move.md) has it.
The table of local sharers moved from the process to the opening.

## Objects in another heap

Three more cases had a field and its object in different heaps. Refusing that would have ended them all, but the manual offers it, and stored heaps have such fields.
Each had a small fix of its own, so it stays.

A plain `Ptr` into another heap can still dangle after a crash. The library does not see where a `Ptr` is stored, so a free would have to wait for every open heap, and one pool's outage would stop the others' frees.
