# Closed heaps keep their memory until the process is killed

**Found by** an independent, model-run test of the [write gate](../one-gate.md), whose leases caused it. No release had it.

**How it showed.** A task runs jobs in turn. Each fills and closes a heap with a `Runtime` of 64 MiB. The kernel kills the process at its limit of 192 MiB.

**Cause.** A thread's [lease](close-beside-running-thread-crashes.md) keeps a closed heap's runtime alive, and a runtime kept freed memory for reuse. A thread with tasks keeps four such leases, and an idle thread keeps all of its own.

**Fix.** When a runtime's last heap closes, its background thread charges the budget with all but a sixteenth of what can be evicted, as a handover does. The charge ends when that much is free, when a heap opens, or after 3 s. A runtime with no open heap touches no segments ahead of need.

**Test.** `BudgetTest.ARuntimeGivesItsMemoryBackWheneverItsLastHeapCloses`.

**Cost.** A runtime that is used again faults its pages in again. Not measured. A lease still keeps the runtime's threads and sockets, and the rest of its memory.

**Tried and failed.** Two ways were not built. Waiting in `close()`, as a handover does, would stall it for 3 s beside another thread's guards. Releasing only spare segments would miss those that stay queued with dead entries.
