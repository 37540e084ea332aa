# Popping jobs saves a free before its erasure

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A program freed an object, popped 3,000 jobs with an owning field, erased the object's pointer, and crashed, all within a second. The restart found the pointer, and no object.

**Cause.** Each move of a field leaves a mark, and a long list of marks started a flush. That released every held free, however young.

**Fix.** The marks start a barrier that nobody has asked for, as the background's own is. Beside a young plain free it only settles the marks, whose erasures are then held with the rest. In a full pool it is still a whole flush, since room is needed.

**Test.** `PlainPointersTest.SoItDoesBesideManyMovesOfOwningFields`.

**Cost.** The marks' erasures stay in memory for up to 20 s beside plain frees. They count towards the [limit on held erasures](freeing-many-objects-before-a-clear-dangles-after-a-crash.md), which is still open.
