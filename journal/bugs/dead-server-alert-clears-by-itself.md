# A dead server's alert cleared by itself

**Found by** a model-run test of the installed release.

**How it showed.** With a server and two of three coordinators dead, no alert fired after ten minutes.

**Cause.** The leader forgets a dead server by then, and no rule looked at standbys or at Prometheus's own `up`.

**Fix.** `FarheapNodeUnreachable` fires for any dead target of a job that has a live farheap node, so the job's name does not matter.
`FarheapNoStandby` fires while only one coordinator reaches etcd.

**Test.** `tests/cli/alerts_test.yml`.

**Cost.** A node that has left for good must be taken off Prometheus's targets. A pool with one coordinator always has a warning.

**Tried and failed.** Nothing.
