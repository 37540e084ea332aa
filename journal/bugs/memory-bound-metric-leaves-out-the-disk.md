# The metric of the memory bound left out the disk's buffers

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With a `data_dir`, `farheap_server_memory_bound_bytes` was 192 MiB below the bound that the server logged.

**Cause.** The two were computed apart.

**Fix.** Both come from `Holdings::memory_bound_bytes`.

**Test.** `ServerWithDisk.ReportsTheMemoryBoundThatItLogs`.

**Cost.** None.

**Tried and failed.** Nothing.
