# Read part returns cleared value

**Found by** an independent, model-run test of the core.

**How it showed.** One server of two dies, so saving waits and the budget fills. The program clears two maps. For a key
of the second, get() says "absent", and read_part() then returns the value from before the clear. call_agent with keys
takes the same path.

**Cause**, with lines as in 0.3.0: get() leaves its "absent" in the reserve for misses. Space::is_local
(src/runtime/heap/space_pin.cpp:282) is false for such an entry even while a drop is unsaved, so
src/runtime/heap/agent_calls.cpp:113 asks the pool, where the drop has not arrived.

**Fix.** While a drop is unsaved, every key of the container counts as local, whatever entry it has.

**Test.** `UnsavedClearTest.AnAgentSeesItThoughTheBudgetIsFull`.

**Cost.** None.

**Tried and failed.** Nothing.
