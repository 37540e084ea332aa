# Equal keys with a `monostate` had different bytes

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** A null key was stored ten times, and never found.

**Cause.** The one byte of an empty class was copied from memory, where it holds anything.

**Fix.** An empty class is written as a zero, alone or in a run. Reading ignores the byte, so what 0.3 stored
still comes out of a loop. A collection of parts that take no bytes, which could be stored but not read, now
decodes too.

**Test.** `StorableTest.AnyOtherEmptyPartIsAZero`.

**Cost.** None.

**Tried and failed.** Nothing else.
