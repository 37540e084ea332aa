# Pipeline updates of large values outgrow cap and kill

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** Pipelines that update values of many MiB copy them outside the budget, and a capped program is killed.

**Promise.** CORE-25 and CORE-26. The budget covers "objects, their index and buffers", and a default one keeps the process
within its cgroup's limit. No fault.
Under a limit of 256 MiB, six threads change twelve values of 24 MiB in place, through pipelines.
The program allocates nothing, and its visitor is noexcept. The kernel kills it, and its unflushed writes go with it.
Cause (from reading):
before each update, call_visitor (src/runtime/pipeline/visitor_call.hpp) copies the whole value into a std::string,
in case the visitor throws. No budget counts that copy, and each thread has its own. A write guard's copy of the same
value is taken from the budget (CoreSpace::try_copy_old_value).
The control makes the same changes through write guards. The case needs a memory cgroup (v1).

**A fix to try.** Take a large copy from the budget with Engine::try_lend, and return the visit to the ordinary call otherwise.

**Fix.** None yet.

**Test.** `tests/known_bugs/pipeline-updates-of-large-values-outgrow-cap-and-kill`, which is expected to fail.
