# A spent ticket came round again

**Found by** a model-run reading of the fix of [often-restored-heap-frees-live-objects](often-restored-heap-frees-live-objects.md).

**How it showed.** In a heap that 0.3.0 had opened 65,536 times, `q.push_back(*job); job = q.pop_front();` freed the job's payload.
In any heap, so did the end of a stored `Owned` that had been kept for a multiple of 16,384 tickets.

**Cause.** A field that is yet to be stored carries a ticket in the spare bits of its ID. Storing it leaves copies with the spent
ticket. The serial number has 14 bits, and had none from ID 2⁴⁸ up, so a later ticket for the object can be the same.

**Fix.** Nothing that the library drops by itself relies on serial numbers now. An `Owned` from a pop or `take` watches its tickets, and drops none that has been
redeemed meanwhile. A temporary that is passed to a container is dropped only if the call throws or refuses it. Besides, IDs below 2⁵²
get 9 bits of serial number, and those below 2⁵⁶ get 4, for the copies that a program resets itself.

**Test.** `SpentTicketsTest.*`.

**Cost.** A pop of a value with owning fields allocates a list, and takes a spin lock twice more for each field.

## The plain copy

That left `reset()` on a plain copy with a spent ticket, which took the claim of a later holder of the same ticket.

More bits cannot help. A field is 16 trivially copyable bytes, so the library never learns when a copy has gone, and a value that goes round a queue must
repeat some ticket. The spent copy and the live one then have the same bytes, and `reset()` cannot free for one and not for the other.
Never freeing an object whose serial numbers have wrapped would leak whatever goes round a queue for long.

**Fix.** `reset()` frees only where more than the bytes shows that the field is the holder:

| The field | `reset()` |
|---|---|
| Lies where an `Owned` watches it. The `Owned` keeps its value in one place for this. | Frees |
| Got its ticket in the caller's open write, and no `Owned` watches that | Frees |
| Has a ticket that is no longer good | Clears the copy |
| Any other with a ticket | Throws `UsageError` |

Throwing for every ticket was simpler, but it refused `popped->field.reset()`, and a struct that a loop fills and stores again.
An `Owned` that the program makes from a value now watches its tickets too, since it is the way to free an unstored value.

**Test.** `SpentTicketsTest.*`.

**What stays misuse.** Storing or exchanging a copy whose ticket is spent throws, except when the same object is held unstored with the same ticket.
Resetting it inside a write that has itself moved that object, and a field that an `Owned` gains later, needed [another fix](owned-frees-a-field-that-it-gained-and-stored.md).
