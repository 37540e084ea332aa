# Held pops leaked a shared object

**Found by** a model-run test of a worker that takes jobs in batches.

**How it showed.** A worker held 64 popped jobs that shared an object, while 20,000 more were pushed. Eight never gave up their share.
`owners()` stayed too high, the object was never freed, and no call said so.

**Cause.** A new ticket passed over only eight that an `Owned` watched, and a batch watches a longer run. Storing the new field then
counted as the store of the `Owned`.

**Fix.** On a shared object, a watched ticket has an odd serial number and any other an even one, so the two never meet, however many there are.
A value that leaves its `Owned` gets an even ticket, and one that enters an odd one. A watch now holds its own claims, and does not count
redemptions. Watchers that must share a ticket need only their number: the last to end give up what is left.

**Test.** `HeldPopsTest.*`, with 64 pops and with more than there are serial numbers.

**Cost.** An `Owned` allocates its value.

**Considered and dropped.** Searching every serial number is quadratic once they are all in use, and must then throw in a program that works today.
Letting the `Owned` keep a count of its own, as a `SharedPtr` does, frees the object under a field that has been moved out of it.
