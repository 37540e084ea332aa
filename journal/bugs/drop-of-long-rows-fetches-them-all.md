# Drop of long rows fetches them all

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A drop of 200 MiB of 2 MiB rows fetches 180 MiB.

**Cause,** from reading. A drop runs a query to add up the lengths of the dropped text (src/containers/frame/drop_rows.cpp:37, 115), and servers decline objects of over 1 MiB (src/agents/query_agent.cpp:84).

**Fix.** None yet. One to try: Skip what is declined.

**Test.** `tests/known_bugs/drop-of-long-rows-fetches-them-all`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
