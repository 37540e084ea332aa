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

## Why no fix exists

0.3.0 documents four things, and a fix would have to keep them all:

1. A field is 16 trivially copyable bytes.
2. `reset()` frees the object of a field that has been popped and not stored.
3. `reset()` on any other copy frees nothing.
4. A queue can pop and push one value any number of times.

Take a program that passes one value round a queue n times, and copies the popped field into `seen[i]` each time. It does not store
the last. Let n be one more than the number of byte patterns that can name the object. It need keep only the copies, so it can stop at
the first pop whose bytes equal an earlier one's, and there must be such a pop. Call the two copies `spent` and `live`.

By 1, the program can put either in a variable `x` without running any of the library's code. It then calls `x.reset()`. The two runs
have made the same calls, and `x` has the same address and bytes, so the library does the same in both. By 2 it must free the object in
one, and by 3 it must not in the other. By 4 it cannot have refused a pop. The test asserts that the two copies have the same bytes.

That holds for any encoding, so more bits could only make n large. They cannot make it much larger than it is. A popped field may be
put in a class that the library cannot see into, and is then stored with its ticket. A program of 0.3.0 that shares the heap must
still find the object, and it masks only the top 16 bits of the number. That leaves 16,385 patterns with a ticket for each object, of which 16,384 are used.
