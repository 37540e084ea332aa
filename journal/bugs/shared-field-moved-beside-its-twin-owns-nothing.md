# A shared field moved beside its twin owned nothing

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** With two writes open on values that shared an object, the moved field borrowed from the wrong one.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
