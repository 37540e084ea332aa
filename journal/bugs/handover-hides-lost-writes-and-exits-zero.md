# A handover hides lost writes, and the process exits with 0

**Found by** an independent, model-run test of handovers.

**How it showed.** A program overwrites values in a lost shard and hands its heap over. `close()` succeeds, and nothing is printed.

**Cause.** The handover left the loss for the program's next flush to report, and there is none.

**Fix.** `close()` throws `DataLost` for it. The destructor and the exit print it, and the status is 74.

**Test.** `OwnWritesToLostShards.AHandoverHidesNoneOfThePrograms`.

**Cost.** None.

**Tried and failed.** Nothing.
