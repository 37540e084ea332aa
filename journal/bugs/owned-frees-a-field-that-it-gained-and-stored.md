# An `Owned` frees a field that it gained and stored

**Found by** the model that fixed [spent tickets](spent-ticket-comes-round-again.md), and shown by an independent, model-run test.

**How it showed.** A field was assigned into an `Owned`, and a copy of the value was pushed. The object went round the queue for 16,384 tickets, and was held unstored. The end of the first `Owned` then freed it.

**Cause.** An `Owned` watches the tickets that it came with. No code runs when it gains a field, so its end goes by that field's bytes, which a later ticket can repeat.

Three more calls went by the bytes, and took another field's claim in the same way: `Owned<T>(spent_copy)`, `reset()` on a spent copy in a write that had moved the object out,
and `resize(n, value)`, which redeemed a shared field's ticket n times.

**Fix.** A field's bytes are enough to free its object only if its ticket is *one-off*. The top bit of the serial number marks those, and `FreshSerials` never deals one
twice for an object, even across a reopening or a fork. An object that has used them up gets tickets without the mark, which repeat. Those can be stored as before, and an `Owned` frees
one that was issued to it. Otherwise the object is left to `Heap::collect`. `resize` redeems a ticket once.

**Test.** `SpentTicketsTest.*` and `FreshSerialsTest.*`. Six fail if every ticket counts as one-off and `resize` is as it was.

**Cost.** Up to 94 KB for each open heap, and 1.5 KB for each that the process has ever used. An object's first ticket is free, and its others come from one of 3,904 counters of 4,096.
Repeating tickets have half as many serial numbers as before. The time was not measured: it is one more hash lookup under a lock that was already held.
A busy shared object now leaks if the program gives a field of it to an `Owned` and does not store that. `ManyThatAreHeldAtOnceAreEachStoredOrFreedOnce` did so with 60,000 shares
of one object, and now has 20 objects. Its stored and unstored fields had equal bytes, so no safe rule could pass it.

**Rejected, without being built.**

| Option | Why not |
|---|---|
| Free no gained field | It leaks each one that is not stored. |
| Look for new fields at each `*` and `->` | A loop over a large value is quadratic, and a reference that is kept is missed. |
| A generation in the `Owned`, or no reuse while an older `Owned` lives | The copy may have been spent before the `Owned` was made. |
| Refuse the assignment at compile time | Fields must stay trivially copyable, and `owned->field = x` is like any other assignment. |
| More bits, from the heap's ID | A class that hides its fields stores their tickets, so the format would change. |
| A counter for each object | Unbounded memory, or a fetch for each pop. |
| Decide at the drop whether the counter has wrapped | One busy object would put its new neighbours in doubt. Hence the mark in the ticket. |

**A wrong guess.** The first test of `reset()` in a write passed without the fix. A write that stores the field again cancels the free, so the object must leave the write.

**What stays misuse.** A store must accept a repeating ticket, so it cannot always refuse a spent copy, and a refused temporary counts as stored and dropped.
Nor can an `Owned` notice that its own field was replaced by a spent copy with the same bytes.

**Why the leak stays open.** A field with a repeating ticket has the same bytes as a spent copy, and freeing for both frees live objects. Only a field that is not trivially copyable could tell them apart.
