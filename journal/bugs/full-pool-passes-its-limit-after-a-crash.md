# A full pool passed its limit after a program's crash

**Found by** `ProgramSimulator.SeedsFrom201`, with GCC 12. Its schedules change with the library's code, and that seed had passed a few commits before.

**How it showed.** Seed 230 fills a pool of two servers beside a dataframe and a pipeline, crashes, and goes on. A second later the heap takes 7,952,816 bytes, against a limit of 7,864,320. No server had a fault.

**Cause.** It has not been traced. Seeds of the pool's simulator pass the limit by 0.8 to 3.7% on 0.5.0 too, but nobody has shown that the cause is the same.

**Fix.** None yet.

**Test.** `ProgramSimulator.KnownBugAFullPoolPassesItsLimit` runs that seed apart from its range, with the same checks, and expects this violation alone. Put it back in the range with the fix. That change has had no second reader.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
