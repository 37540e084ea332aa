# Values under 1 MiB never spilled with several workers

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** With 160 MiB for four workers, values of 600,000 B stayed in RAM, and `PoolFull` came at a third of the room.

**Cause,** from reading. Blocks shrank with each worker's share of the file, and took values of a quarter of their size at most.

**Fix.** A block has at least 2 MiB, and takes values of half its size.

**Test.** `ServerFlash.TakesTheLargestValueHoweverManyWorkersShareIt`.

**Cost.** A file has at least 32 MiB for each worker, however small the capacity.
