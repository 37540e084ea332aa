# A lost etcd and a late server gave old values

**Found by** an independent, model-run test of the coordinators.

**How it showed.** One of three servers was cut off and replaced. The other two lost power, and etcd came back empty. The heap opened on the first one's old record, with old values.

**Cause.** The leader excused any number of dead servers if its records matched the newest roll that it heard. Its note had no number to contradict that roll.

**Fix.** The same as for [forgotten servers](forgotten-servers-writes-vanish-after-etcd-goes-back.md): the note has a number, and the heap waits for `accept-loss`.

**Test.** `LateServer.DoesNotGiveItsOldRecordToAnEmptyEtcdOnceTheOthersHaveDied`.

**Cost.** See there.

**Tried and failed.** Nothing.
