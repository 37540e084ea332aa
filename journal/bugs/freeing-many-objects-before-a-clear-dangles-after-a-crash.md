# Freeing many objects before a clear dangles after a crash

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A program freed the 100,000 objects that a map pointed to, on a budget of 32 MiB, and crashed a second later, just before its `clear()`. The restart found every pointer, and no object. The manual gives it 10 s.

**Cause.** Each held erasure takes an entry and a place in a list. Once the list takes a 32nd of the budget, a barrier releases them all, however young.

**Fix.** None yet. These were weighed:

- Making `free` wait for older frees to reach 10 s allows about 18,000 in that time on this budget. The library's own delay would then break the program's 10 s.
- A larger share of the budget only moves the limit.
- The free of an object that owns nothing may be put off by itself, since nothing must follow it. So such frees could be kept as a bitmap of IDs, which a miss consults and a later barrier turns back into erasures. That allows millions.

**Tried and failed.** [Deferred frees](../deferred-frees.md) made this script hold, but brought in a loss, and were taken out.

**Test.** `tests/known_bugs/freeing-many-objects-before-a-clear-dangles-after-a-crash`, which is expected to fail.
