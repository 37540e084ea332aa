# The last flush gave up on a slow link

**Found by** a model's test of the flushes that have no caller to repeat them.

**How it showed.** A program with a budget of 4 GiB and a timeout of 2 s writes 60 MB and exits, over a healthy link of 160 Mb/s.
The status is 74, and 24,000 of 60,000 keys are lost. `close()` throws `Unavailable` in the same way.

**Cause.** A wait counted only a whole batch as progress. One batch can hold an eightieth of the budget, and a value of 64 MiB besides,
so it can take longer than the timeout while its bytes flow.

**Fix.** It is progress too if every shard with unsaved writes waits only for servers that are answering or taking bytes, and have
refused nothing (`UploadWatch`). One stuck shard still ends the wait, however well the others do.

**Test.** `Waits.ACloseGoesOnThoughOneBatchTakesLongerThanTheTimeout`.

**Cost.** A server is taken for silent only after 250 ms, and 20 ns for each byte of its next request. A wait that begins with an outage
can end that much later.

**Tried and failed.** Nothing.
