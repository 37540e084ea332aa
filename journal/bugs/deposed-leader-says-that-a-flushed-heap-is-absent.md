# A deposed leader said that a flushed heap was absent

**Found by** an independent, model-run test of the coordinators.

**How it showed.** A leader that was far from etcd was deposed. Before it knew, a program with `create = false` asked it for a heap that its successor had made, and got `NotFound`.

**Cause.** It answered from memory.

**Fix.** It calls a heap absent only after a write to etcd that only the leader could make. `heap list` and `tenant list` still answer from memory, as `status` does, and so does an operator's call during a standstill.

**Test.** `UnwittingLeader.DoesNotSayThatItsSuccessorsHeapIsAbsent`.

**Cost.** One transaction in etcd for each batch of such answers. Not measured.

**Tried and failed.** Nothing.
