# A field moved into a class left to `collect` was freed

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** It was freed as the update ended, and the flushed value dangled.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
