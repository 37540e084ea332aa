# One gate for changes

## The problem

A flush covers the writes that ended before it. So whatever ends an ownership must stop the writers first. In 0.5.0 only a [handover](handover.md) did, and independent,
model-run tests showed 23 bugs around these endings. A close or an exit lost other threads' writes with status 0. The handover's pause knew only of pins, on any heap.
So it cut calls of several steps short, and five kinds of ordinary traffic starved it.

## The rule

A caller enters a heap's gate with its first change, before any lock that a flush needs. It is inside until its whole call has ended, with its frees.
A handover, a close and an exit each shut the gate, drain it and flush. `HeapGate::note_changed_while_shut` checks in every build that no change ends behind a drained gate,
and a sequence checks that whoever takes its lock has entered.

## Knowing who is inside

These were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| A count in the gate | Every write would take one cache line from the other threads. |
| A count for each thread in the gate | A guard can end on another thread, and an exit abandons calls. Each of those ways would have to leave exactly once. |
| An entry at the top of every public call | They are mostly templates, and a forgotten one would lose writes. |
| A bit for each gate in the caller, which counts while that has any pin or scope | Chosen. A pin enters by itself, so a forgotten scope can cut a call short or delay a handover, but cannot lose a write that returned. `WholeCall` need not name a heap. |

The drain still looks through the callers' tables, as the pause did, and a count of passages tells it that the look was not overtaken.
Gone are the pause's first stage and its flush, the flag in each container, and the tries that any passing write spoilt.

## Who else passes

| Caller | Why |
|---|---|
| A background task | The flush waits for the frees and clears that it finishes. |
| One whose read guard a writer waits for | It would deadlock the drain or the flush. It puts the gate back to draining. |
| The closer | It tidies up. |

A change that waits for another thread's change, by a lock of the program's or a guard on another heap, can still deadlock a drain. So a handover keeps its time limit and tries again, and a close has the heap's timeout.

## The exit

| What another thread's later write does | Verdict |
|---|---|
| Throws | A thread that catches nothing would abort a process that was ending well. |
| Waits for good | A shared library's destructor that joins the thread would hang. |
| Waits, and goes on if the process is still there a second after the flush, with another flush registered first | Chosen. The exiting thread's own late writes do the same at once. |

An exit cannot wait for a guard or a long sort. After a second, those stop at their next step, where they hold nothing that the flush needs.

## Wrong guesses

- That a change of owning fields begins and ends on one thread. A write guard carries one, so only those without a pin are a `WholeCall`.
- That a lookup always ends. In the child of a fork, another thread's never does. The program simulator's crashes showed that as a close that never drained, in 7 of 80 seeds.

## Costs

None was measured. A write pin has a few more loads and three stores to its caller's own memory. A put of a remote or new key, a group, and a change under a container's lock
each add an atomic addition. Reads that find their object, and the usual push and pop, have nothing new. A handover now waits for long calls, and holds up writes to temporaries.
