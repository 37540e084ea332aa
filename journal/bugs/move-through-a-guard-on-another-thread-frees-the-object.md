# A move through a guard on another thread freed the object

**Found by** an independent, model-run test of [fields that move](../fields-that-move.md).

**How it showed.** `job = std::move(*guard)` left the stored field null, and `job` owned nothing.

**Cause.** A move looked only among its own thread's writes.

**Fix.** The process lists the bytes of each such guard.

**Test.** `MovedFieldsTest.OneThatAnotherThreadMovesOutOfAGuardOwns`.

**Cost.** Each such guard takes a lock of the process twice. Not measured.

**Tried and failed.** Nothing.
