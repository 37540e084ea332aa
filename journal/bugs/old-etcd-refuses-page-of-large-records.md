# Old etcd refuses page of large records

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** With etcd 3.4.16 and 260 heaps of 256 shards, nobody leads after a restart.

**Cause,** from reading. A new leader reads 256 records at a time, whatever their size (src/coordinator/actions.hpp:35, etcd_client.cpp:62). That etcd's JSON gateway refuses an answer of over 4 MiB, and the same request is repeated for ever.

**Fix.** None yet. One to try: Halve the page on a refusal.

**Test.** `tests/known_bugs/old-etcd-refuses-page-of-large-records`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
