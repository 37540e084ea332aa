# An `update` beside a reader got a false `PoolFull`

**Found by** an independent, model-run test of the core.

**How it showed.** In an empty pool of 240 MiB, with the coordinator 300 ms away, an `update` that grew a value to 40 MiB threw
"a server is full, and no coordinator answers" when another thread read the key.

**Cause.** A server refuses whatever exceeds its allowance, until the leader raises that. A write of over 256 KiB that others
waited for took this refusal for a full server.

**Fix.** Only the leader's verdict gives `PoolFull` there. The write [waits 450 ms](update-beside-a-reader-overfills-the-pool-and-saving-stops.md)
for the credit or the verdict, and otherwise throws `Unavailable`.

**Test.** `LargeOverdraft.IsNotRefusedAsIfAnEmptyPoolWereFull`.

**Cost.** The reader waits longer. With the coordinator 300 ms away, two updates of nine threw `Unavailable`, and worked when repeated.

**Tried and failed.** Nothing.
