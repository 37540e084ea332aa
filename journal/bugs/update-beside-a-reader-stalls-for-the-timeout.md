# An `update` beside a reader stalled for the whole timeout

**Found by** an independent, model-run test of the core. Version 0.3.0 has it too.

**How it showed.** In an empty pool, an `update` that grew a value to 40 MiB took 8.2 s of an 8 s timeout if another thread read the key,
and 0.3 s otherwise. Other threads' puts waited with it.

**Cause.** After an overdraft, the writer waits for one more byte of credit, which a server grants only once it has covered the
overdraft. The leader was told of the one byte alone, so it raised no allowance.

**Fix.** Each account keeps what is overdrawn, and a report to the leader includes that. The update takes 0.2 to 0.4 s.

**Test.** `LargeOverdraft.PastAServersAllowanceHasItRaised`.

**Cost.** None known.

**Tried and failed.** Nothing. Reporting all that is issued beyond the balance would count writes that have landed and are not yet saved.
