# Limit set after start is ignored

**Found by** an independent, model-run test of the wire protocol and surroundings.

**How it showed.** A program starts in a cgroup with no limit, and is then given one, as by `docker update --memory` or
`systemctl set-property`. The limit comes down to 256 MiB while the program uses about 10, and 2 s later it starts to
load. The budget stays at half of the machine's RAM, and the process is killed.

**Cause**, with lines as in 0.3.0: src/runtime/memory/memory_limit.cpp:73 keeps the cgroup only if it had a limit at the
start.

**Fix.** A default budget always watches its cgroup, and follows the process into another. What was sized once from half
of the machine now follows the budget: the reserve for misses, the log's lanes, the outbox's allowance, the filter of
evicted keys, and the band in which the budget rests. Otherwise those alone could fill a small limit.

**Test.** `CgroupTest.ADefaultBudgetFollowsALimitThatIsSetLaterOrInAnotherGroup`.

**Cost.** With no limit, the background thread of a default runtime wakes ten times a second.

**Tried and failed.** Nothing.
