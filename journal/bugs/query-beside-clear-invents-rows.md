# Query beside clear invents rows

**Found by** an independent, model-run test of the library's calls.

**How it showed.** A query of a vector beside `clear()` and pushes counted zeros that nobody wrote.

**Cause.** It took the size once, and read a new last chunk up to that size.

**Fix.** The sequence counts the cuts after which a chunk may be freed. A query checks that count after each read, and
throws `UsageError`.

**Test.** `OneStateTest.AVectorThatShrinksDuringAQueryGivesNoRowsThatNobodyWrote`.

**Cost.** A query beside a `clear`, a shrinking `resize`, or a pop that empties a chunk must be run again.

**Tried and failed.** Nothing.
