# A thread that stops polling keeps readers out

**Found by** reading the pipeline's code, and then a program on a real pool.

**How it showed.** An update waited some milliseconds for a read guard, and then its thread stopped polling. Other threads' reads of that key
threw `Unavailable` after the timeout, though nobody held it.

**Cause.** The visit had become a task, which asked for the object as any writer does. That holds off new readers until the writer comes back.
Any task whose thread does not poll had the same effect.

**Fix.** A reader that waits looks at the object every 60 ms, which is longer than a waiting thread sleeps. If it is unused twice in a row, the
reader withdraws the request. The writer asks again when it returns.

**Test.** `PipelineEndingTest.AThreadThatStopsPollingKeepsNoReaderOut`.

**Not chosen.** If a visit never asked, overlapping readers could starve it.
