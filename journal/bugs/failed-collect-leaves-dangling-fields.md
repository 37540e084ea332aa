# A `collect` that fails midway leaves dangling fields

**Found by** a model's reading of the manual.

**How it showed.** With a failure after 50 of 100 frees, `for_each_object` listed objects whose fields led nowhere.

**Cause.** The frees have no order. Garbage can form a cycle larger than any group, so this was thought to have no fix.

**Fix.** It needs no order. Before the first free, each unreachable object that holds a pointer gets the note that a group's free leaves, and those are flushed. The next opening then finishes the frees.
If the noting itself is cut short, that pass spares whatever another object points to, so nothing dangles either way.

**Test.** `CollectorTest.OneThatFailsMidwayLeavesNothingDangling`.

**Cost.** If any garbage holds a pointer: a second scan of the objects, two more writes for each such object, and heap format 3, which 0.2 refuses. Not timed.

**In a full pool** the frees at first went ahead without their notes. Notes now list up to 64 objects in 16 bytes, and spend no credit:
[maintenance](../maintenance-never-guesses.md). `ContainersInFullPoolTest.ACollectThatFailsMidwayLeavesNoPointerDangling` shows it.

**Tried and failed.** The first version left the format alone, and no opening then looked for notes.
