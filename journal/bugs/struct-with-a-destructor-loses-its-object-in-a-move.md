# A struct with a destructor lost its object in a move

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** Its move is a copy, so the update freed the object. Only its script covers this form.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
