# What was kept for a crashed owner left no room to repair

**Found by** an independent, model-run test of the core. [Keeping what erasures replace](full-server-cannot-take-back-an-overwrite.md) caused it.

**How it showed.** A program was killed in a flush of erasures, another heap filled the pool, and one server of three died. The repair never ended.

**Cause.** The kept values counted as used only beyond an eighth of each server's unused capacity. That is the room for a repair, so the pool sold too much.

**Fix.** While a shard has no owner, all that it keeps counts as used.

**Test.** `FreedSpace.CountsAsUsedFromACrashBeforeItIsSavedUntilTheNextOpen`.

**Cost.** That space is sold again only once the heap has been opened or removed.

**Tried and failed.** Nothing.
