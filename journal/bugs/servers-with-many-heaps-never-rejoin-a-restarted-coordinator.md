# Servers with many heaps never rejoin a restarted coordinator

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** With about 40,000 heaps on two servers, no server can rejoin a restarted coordinator.

**Promise.** A coordinator's restart or a new leader is only a pause (OPS-1, OPS-2), a flushed heap can be reattached (B3),
and a pool that cannot take more says PoolFull (B4). No limit on the number of heaps is documented.
Two healthy servers, under 60% full, hold 2,600 empty heaps of 1,024 shards. With the default 64 shards that is about
40,000 heaps, by computation. The coordinator is stopped and started. Neither server ever joins again: the pool stays WAITING, no heap
opens, none can be removed, and the status advises `pool recover --force`, which gives up every heap.

**Cause.** A link's first heartbeat lists every copy (Reporter::full_heartbeat, src/server/replica/reporter.cpp), and the
coordinator hangs up on a frame over kMaxMessageBytes, 16 MiB (src/coordinator/io/service.cpp). Nothing logs the size.
Later heartbeats carry only changes, so the pool grows past the limit unseen. That is inferred from the code, and from
the threshold: 2,000 heaps pass and 2,400 fail, where 7 bytes a copy would reach 16 MiB at 2,340.
The control has 1,900 heaps. It needs 14 GB of memory, 2 GB of disk and about three minutes.

**A fix to try.** Send the first heartbeat in parts, and until then refuse a heap that would pass the limit.

**Fix.** None yet.

**Test.** `tests/known_bugs/servers-with-many-heaps-never-rejoin-a-restarted-coordinator`, which is expected to fail.
