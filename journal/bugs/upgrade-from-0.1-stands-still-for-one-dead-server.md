# An upgrade from 0.1 stands still for one dead server

**Found by** an independent, model-run test of the operator's tools. No release had it.

**How it showed.** One server of five dies while the coordinator of a 0.1 pool is restarted as this release. The pool says `WAITING`, repairs nothing and opens no heap. Its status names the server, to be brought back or forgotten. Pools of 0.2 and 0.3 go on.

**Cause.** A new leader distrusts records that name no witnesses, since it cannot tell whether etcd has gone back. 0.1 wrote none.

**Fix.** None yet, and none was tried.

**Test.** `tests/known_bugs/upgrade-from-0.1-stands-still-for-one-dead-server`, which is expected to fail. It is skipped without `FIRST_SOURCE`.
