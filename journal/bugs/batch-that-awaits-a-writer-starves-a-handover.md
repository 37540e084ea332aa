# Batch that awaits a writer starves a handover

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** A batch whose callback awaits a task that writes keeps the heap from being handed over.

**Cause,** from reading. The call is inside the gate, but its task is another `Caller`, and waits outside (HeapGate::admits). So the gate never drains. Each try is called off, and the next meets the same.

**Fix.** None yet. One to try: let a task pass if the caller that spawned it is inside. For threads and mutexes, let outsiders through while the gate fails to drain, and stop only those who have been inside and come back.

**Test.** `tests/known_bugs/batch-that-awaits-a-writer-starves-a-handover`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
