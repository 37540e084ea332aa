# An ordered map's find was refused in a group

**Found by** an independent, model-run test of the write gate.

**How it showed.** `OrderedMap::find` threw `UsageError` in a body, though it reads one key. An iterator from before the group could go on in it, unprotected.

**Cause.** The refusal of loops was made where an iterator begins.

**Fix.** `find` reads through the group, and the refusal is made at each step.

**Test.** `ReadInGroupTest.AnOrderedIteratorFindsOneKeyButDoesNotStep`.

**Cost.** One more call for each step.

**Tried and failed.** Nothing.
