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

**Cost.** A pop of a value with owning fields allocates a list, and takes a spin lock twice more for each field. With some 16,000
unstored values on one shared object at once, its count can stay too high, so that only `Heap::collect` frees it.

**Still open.** `reset()` on a plain copy with a spent ticket, or storing that again, takes the claim of a later holder of the same
ticket. `SpentTicketsTest.KnownBugResettingACopyFreesNothingWhenTheSerialNumbersWrap` shows it, and is expected to fail.

**Tried and failed.** A field is 16 trivially copyable bytes, so the library never learns when a copy has gone, and some ticket must
be used twice. The bytes that name the heap cannot hold more of it, since a class that the library cannot see into is stored with its
tickets, and other processes must read those. Never freeing an object whose serial numbers have wrapped needs a counter for each
object, and would leak whatever goes round a queue for long.

## Why it stays open

The library sees only a field's 16 bytes, and copying them runs none of its code. A program may keep a copy of each ticket that one
object has had, so after enough pops of that object a spent copy and the live one have the same bytes. Storing the live one must
work, or a queue could not pass its elements round for ever, so storing the spent one works too. For `reset()` the only other choice is
to free nothing once the tickets have been used up. That would leak, in every long-running program, what it pops and resets.

More bits would put the repeat out of reach, but there are none. The number's 48 are in use, and release 0.3 and `Heap::collect` find a
pointer by all 64 bits of its heap, also in a field that was stored with its ticket inside a class that the library cannot see into.
