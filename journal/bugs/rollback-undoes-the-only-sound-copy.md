# A rollback undid the only sound copy of a saved write

**Found by** an independent, model-run test of the core.

**How it showed.** A program flushed and crashed at once. Those writes became corrupt on one server, and the other was paused
during the next open. It woke in time for the repair, but the keys threw `DataLost` for good.

**Cause.** The writes were saved, but above the watermark. Levelling could not rewrite them, and still had the paused copy set aside, which took them back.

**Fix.** While no member has such a write sound, the owner has nothing set aside, and waits for the repair. Nor does it rewrite an older version over it.

**Test.** `Hazard.ACopyIsNotSetAsideWhileItMayHaveTheOnlySoundVersionOfAWrite`.

**Cost.** Such an open waits for that shard's repair.

**Tried and failed.** Nothing.
