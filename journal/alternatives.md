# What the comparison with alternatives rests on

[The manual's page](../docs/alternatives.md) gives no figures for other systems, because these trials are too rough. A model ran them on release 0.6.0, on a shared virtual machine that was often overloaded, over loopback. Their programs are not in the repository.

| Beside | Job | farheap | The other |
|---|---|---|---|
| Valkey's `MGET` | 16 uniform keys from a table ten times the budget, median, on quiet cores | 31 to 36 µs | 87 to 103 µs |
| | The same on busy cores | 141 to 171 µs | 47 to 63 µs |
| RocksDB 7.8, lightly tuned | The main job's pattern, with 800 MiB of values and 64 MiB of cache, on one core | 323,000 accesses/s | 8,000 to 18,000, or 45,000 from the page cache |
| DuckDB, on 8 million rows | Percentiles by group | 102 ms | 1,102 ms |
| | Group by hour | 39 ms | 47 ms |
| | Join to 266 rows, and group | 143 ms | 27 ms |
| | One row by ID | 17 ms | 2.4 ms |
| | Change one cell | 704 ms | 3.2 ms |

A read of that virtual disk cost 30 µs of CPU, so real drives would narrow RocksDB's gap. Beside DuckDB both had four threads, and farheap had its servers' cores too.

The ratio to a local table is the [main job's in 0.5.0](figures/main-job.md#the-main-job): 32 M/s against 13. AIFM's limits are from [our study](aifm.md). CacheLib's maintainers say that it is [not crash-consistent](https://github.com/facebook/CacheLib/discussions/111). Garnet, Aerospike, Ray and Vineyard were not run, and their features are those that their own pages claim.
