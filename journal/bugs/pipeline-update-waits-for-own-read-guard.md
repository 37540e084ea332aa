# Pipeline update waits for own read guard

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** One thread updates a key through its pipeline under its own `find()`. It waits out the timeout, and fails. The guide says that they "mix freely".

**Cause,** from reading. A visit has a table of pins of its own (src/runtime/pipeline/errands.cpp:49), or a task's (stragglers.cpp:91), so it takes its starter's guard for another holder's, and nothing sees the cycle.

**Fix.** None yet. One to try: Throw `UsageError` at `start` or `wait`.

**Test.** `tests/known_bugs/pipeline-update-waits-for-own-read-guard`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
