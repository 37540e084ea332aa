# A pool that had never had a heap lost its quotas and drains

**Found by** reading the fix of [settings-lost-with-etcd-and-leader](settings-lost-with-etcd-and-leader.md).

**How it showed.** Quotas were set before the first heap was made. etcd came back empty or old, the leader restarted,
and they were gone or out of date.

**Cause.** Such a pool's rolls all had number zero, so that they could never outrank those of an older pool that it
turned out to be. None was then the newest.

**Fix.** Once it has a quota or a drain, its rolls count from the generation times 2^16. Those of a pool with heaps
start at 2^32.

**Test.** `LostStore.GetsItsQuotasAndDrainsBackThoughThePoolNeverHadAHeap`.
`LostStore.KeepsItsHeapsThoughAQuotaWasSetWhileItPassedForANewPool` guards the other side.

**Cost.** None.

**Tried and failed.** Nothing.
