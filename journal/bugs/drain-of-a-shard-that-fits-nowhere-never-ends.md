# Drain of a shard that fits nowhere never ends

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A drain is accepted, and never ends.

**Cause,** from reading. The check compares totals (src/coordinator/departure.cpp:143-146), and nothing tells the command that the drain is stuck (apps/farheap/admin_commands.cpp:37-44).

**Fix.** None yet. One to try: Refuse or fail it, with the reason.

**Test.** `tests/known_bugs/drain-of-a-shard-that-fits-nowhere-never-ends`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
