# A field moved after a refused store was freed

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** In an update, a push threw `PoolFull`, and the job was then moved aside. Its payload was freed.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
