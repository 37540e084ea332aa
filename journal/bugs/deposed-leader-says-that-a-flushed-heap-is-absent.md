# A deposed leader said that a flushed heap was absent

**Found by** an independent, model-run test of the coordinators.

**How it showed.** A leader that was far from etcd was deposed. Before it knew, a program with `create = false` asked it for a heap that its successor had made, and got `NotFound`.

**Cause.** It answered from memory.

**Fix.** It calls a heap absent only after a write to etcd that only the leader could make. So it does with `heap list`, `heap show` and `tenant list`. During a standstill, which holds up writes, two renewals of its claim stand for that, and take up to 0.8 s. `status` answers from memory, and names the coordinator.

**Test.** `UnwittingLeader.*`.

**Cost.** One transaction in etcd for each batch of such answers. Not measured.

**Tried and failed.** Nothing.
