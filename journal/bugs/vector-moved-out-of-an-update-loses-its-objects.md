# A vector moved out of an update lost its objects

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** `batch = std::move(inbox.mails)` runs no field's move, and every object was freed.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
