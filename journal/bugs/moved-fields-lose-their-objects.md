# Fields that were moved out of a write lost their objects

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** The object was freed, with no error, under a field that had been moved:

- with its whole `std::vector`;
- after the same `update` had logged a copy of it;
- after a store had refused it;
- beside a second write whose value shared the object;
- in exchange for another field of the same shared object;
- into a class that leaves its objects to `Heap::collect`.

**Cause.** Only a field's own move borrowed a claim, and it chose the lender by the object alone.

**Fix.** An `update` lends to every field at its start, and a guard is found by the field's address. A borrower also takes a claim that a failed store let go, and a shared one that finds none becomes one more owner.
An object that is left to `collect` while it is borrowed is put in doubt.

**Test.** `MovedFieldsTest.*`.

**Cost.** An allocation and an entry in a table for each field, in each `update`. Not measured.

**Tried and failed.** Nothing.
