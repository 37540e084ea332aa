# A shared field exchanged for its like owned nothing

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** After `std::exchange` with a spent field of the same object, the result dangled.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
