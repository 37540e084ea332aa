# Quotas and drains were lost with etcd and the leader

**Found by** reading the fix that has a surviving leader write them back.

**How it showed.** After etcd came back empty or old and the leader changed or restarted, tenants had no
quotas, or earlier ones, and drained servers took shards again.

**Cause.** Only etcd and the leader's memory held them.

**Fix.** Each roll carries them in notes that other releases keep and ignore. A leader that finds etcd behind
writes those of the newest roll back, and takes no change to them until it has checked.

**Test.** `LostStore.GetsItsQuotasAndDrainsBackFromTheServers`.

**Cost.** A roll grows by twice their encoded size: about 50 bytes for each quota.

**Tried and failed.** A file in `state_dir` was ruled out on reading: a standby never learns the settings.
