# The order of plain pointers and their objects

## The problem

A crash could leave a root with a dangling `Ptr` in two ways. A program freed 500 objects and erased their keys 400 ms later, and the background had saved only the frees. And the orderings of
`make` and `free` held within one heap, while a `Ptr` may be stored in another. A `Ptr` is plain bytes, so the library never sees one being stored or removed.

## A free before the erasure

This cannot be ended, and a second reader has checked why. A flush must save a free, and so must a full pool that needs the room. If the program is killed
just before it erases the pointer, the restart sees the state that the program itself had. Only a trace of the heap could tell, and that cannot run beside a program that has pointers in hand.
What is left to choose is when the background saves a free unasked.

| Option | Verdict |
|---|---|
| Never: only a flush or a need for room | The simplest rule, but a program need never flush, and its room must return within a minute. |
| Turn frees into notes | A note gives no room back, and the object must stay locally erased, so it saves no memory either. |
| A list of their own, which other barriers pass by | What a freed object owns, its counts and its marks must not be erased before it. They would all have to follow. |
| After 10 s with no free, or a minute in all (32c6fd5b) | It passed the test, but was no rule. See below. |
| Only once the free is 10 s old | Chosen |

A pause in the frees helps only a program that frees in bursts. One that never stops got a barrier each minute, at an arbitrary instant, and a crash dangled if the *last* barrier had fallen
between a free and its erasure. That chance is the share of time spent between the two, however seldom barriers run. So it was just as likely as with a barrier every 200 ms.

Now a barrier that nobody asked for, and that finds a plain free younger than 10 s, sets all held erasures aside. It releases only those that were set aside 10 s or more before, after it has saved every write.
All that was held moves together, so nothing overtakes a free. That gives a rule: a pointer that is removed within 10 s never dangles, unless a flush or a need for room came between.
A full pool, a recall of credit, a long list and 64 MiB of other saving count as such a need. The last keeps a program that replaces its objects from filling the pool with garbage, and so a busy writer gains nothing.

The price is that the room of an unflushed free returns after 10 to 20 s, where 0.6 took 200 ms. That seems fair, since whoever needs the room can recall it. A heap whose objects are freed only by their owners is as before.

## A new object in another heap

| Option | Verdict |
|---|---|
| Refuse a pointer into another heap | The manual offers it, and a write guard cannot refuse. |
| `make` waits until its object is saved, while another heap has a root with pointers (32c6fd5b) | Safe, but it went by type. Heaps that shared no pointer paid a round trip for each `make`, and could make nothing in an outage. |
| Each heap's batches wait for all the others' new objects | One pool's outage stops every heap. And groups that make objects in two heaps wait for each other, unless each ends its batch. |
| Search each copy for other heaps' IDs, and close the maker's batch at each find | No cycle, but a heap that evicts pointers would cut the other's batches to a few objects. |
| The same search, but a batch is closed only if it is awaited and must itself wait | Chosen |

A heap's ID is 63 random bits, and every pointer holds it. The search runs only while another heap has unsaved new objects. A find makes the open batch wait for the maker's newest.
The first guess was that this must form cycles. But if an awaited batch takes on no new wait, then along any chain each wait is older than the one before it, so no chain closes.

Microseconds for each `make<long>`, with the final flush. Three alternate runs, on loopback and three cores of an overloaded machine. Release 0.6 was built with `-O3`, and the others with `-O1`.

| | 0.6, which dangles | `make` waits | Batches wait |
|---|---|---|---|
| One heap | 0.9 to 2.0 | 1.8 to 3.1, in a short run | 1.2 to 1.3 |
| Beside a heap with pointers of its own | 1.3 to 1.6 | 97 to 181 | 1.0 to 1.6 |
| With each pointer put in the other heap's map | 3.2 to 3.8 | 92 to 191 | 3.2 to 5.0 |
| Each object points to the last, and the heaps alternate | 2.2 to 2.4 | 87 to 131 | 77 to 103 |

The last row is the worst case: each object needs a batch, though `make` itself returns at once until the outbox is full. In 48 kills of a program whose two heaps pointed into each other, no pointer dangled. With 0.6 some had after three.

A codec may hide a pointer's bytes, so a heap with such a root waits for every other. The first version asked whether the *program* had any such codec, and so tied unrelated heaps together.

## A free in another heap

A removal leaves no bytes to search for, so this goes by type. A free waits for each heap that has a root with pointers. That heap runs a barrier that releases no frees, and a barrier that waits runs those meanwhile,
so two heaps cannot wait for each other. The cost is that a flush of frees waits for such a heap's pool even if they share no pointer. To know better, every fetched value would have to be searched.

If a root leads to objects that hold pointers, those objects may lie in any heap, so a free then waits for the unsaved objects of all. A group that frees under a write guard cannot wait. It leaves no note
while another heap may hold the pointer, so a crash leaks the object and does not dangle.

## When only one heap is taken over

At first a wait simply ended when the other heap failed. The survivor then saved a pointer to an object that was lost, or a free whose removal was. Now what must follow a lost change is never saved.
A close that could not save is such a failure too. A handover, a clean close and a destruction are not.

| Option | Verdict |
|---|---|
| Fence every other heap of the process | It loses their unsaved writes, for a pointer that they may not have. |
| Fence a heap that saves the failed heap's ID | That also refuses pointers to old objects, and to those of a successor in the same process. |
| List each unsaved new object | Exact, but every `make` would take a lock. |
| Keep the lowest new number of each batch, and fence a heap that saves a number from there up | Chosen. A `make` pays one comparison. Threads take numbers in runs, so the range may include some saved objects. |
| Drop the frees that are waiting, or drop frees until the fenced heap is closed | The program may have taken a pointer out, and free it much later. |
| Drop every later free | The leak has no bound. |
| Drop the plain frees of the objects that there were, until the heap closes | Chosen. No older state can point to a newer object, and owners go on freeing. |

A free is dropped in its barrier, which forgets the local erasure, so the object is seen again. That is unsound for an object with owning fields: their objects, counts and marks go by other erasures, some in later barriers.
So such a free does nothing once the loss is known. One that was already waiting fences its heap after the writes are saved, which is a state that a crash could leave.

The rule binds the heaps that open before the program has been thrown `Fenced`. If it bound later ones too, a program that reopened its heaps one by one could fence each with the other's last loss, for ever.
A pointer that the program carries past that error into a new opening is its own affair, like one in a file.

## What a second reader found

- A holder's barrier that failed counted as saved, whatever the cause. It is now asked again.
- A free did not wait for a holder's `clear` that the background had yet to finish.
- Once the heap whose root led to other heaps' objects had closed, a free no longer followed removals from those objects.
- A heap with a waiting free that ended, or a process that exited, under a write guard on a holder waited out its timeout for that guard. Such a heap now closes after the guard, and an exit leaves its frees.
- No cycle of waits was found, within either order or between the two: a batch waits only for batches, and the barrier that a free waits for releases none.
