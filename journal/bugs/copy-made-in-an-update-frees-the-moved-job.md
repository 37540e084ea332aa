# A copy made in an update freed the moved job

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** An update logged a copy of a job and then moved the job out. The end of the copy freed its payload.

**Cause.** That of [the other moved fields](moved-fields-lose-their-objects.md).

**Fix.** The same.

**Test.** `MovedFieldsTest.*`.

**Cost.** The same.

**Tried and failed.** Nothing.
