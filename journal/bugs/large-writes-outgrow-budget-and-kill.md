# Large writes outgrow budget and kill

**Found by** an independent, model-run test of the runtime.

**How it showed.** 16 threads read and change 4 MB values in place, with a budget of 64 MiB. The program allocates
nothing, but the process grows to over twice the budget, and is killed at a limit of 128 MiB.

**Cause**, with lines as in 0.3.0: every thread that helps to evict asks for room before any has copied, the outbox
never refuses a copy, and it is charged only afterwards (src/runtime/memory/evictor.cpp, take_sweep; Space::try_save;
WriteBackRoom::count). And each copy comes from malloc (src/client/record_run.cpp:60, add_across_pages), which keeps
freed ones in each thread's arena: the server sets M_MMAP_THRESHOLD against that, and the client does not.

**Fix.** A copy of 256 KiB or more is counted and charged before it is made. Evictors make such copies one at a time,
each after asking for room anew, and `make` and `evict` wait for room just before theirs. The copies are mapped, so they
go back to the kernel when saved. A program's links also give up the buffer of a large reply at once.

**Test.** `BudgetTest.HoldsWhileManyThreadsWriteLargeObjects`.

**Cost.** Each large copy takes page faults, and eviction copies large objects on one core at a time. Eviction, a
barrier and callers can each still be one object past the outbox's allowance, since none could go on otherwise.

**Tried and failed.** Nothing.
