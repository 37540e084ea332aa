# Old etcd refuses page of large records

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** With etcd 3.4.16 and 260 heaps of 256 shards, nobody leads after a restart.

**Cause,** from reading. A new leader reads 256 records at a time, whatever their size (src/coordinator/state/actions.hpp:35, etcd_client.cpp:62). That etcd's JSON gateway refuses an answer of over 4 MiB, and the same request is repeated for ever.

**Fix.** The page is halved whenever a read fails, and grows by a quarter with each that works.

**Test.** `StuckPool.ANewLeaderReadsSmallerPagesIfEtcdRefusesLargeOnes`.

**Cost.** A few more reads after an outage of etcd.

**Tried and failed.** Nothing.
