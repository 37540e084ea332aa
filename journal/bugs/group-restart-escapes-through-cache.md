# Group restart escapes through cache

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A group's body calls get_or_compute, and the group starts again inside the computation. Another
thread, in no group, that asks for the same key is handed the group's private exception, which is no std::exception, and
the process aborts.

**Cause**, with lines as in 0.3.0: get_or_compute leads a flight with no require_outside_group
(src/containers/cache/cache_core.cpp:70), and Flights::lead shares whatever is thrown (flights.hpp:65).

**Fix.** A `get_or_compute` that misses in a group's body throws `UsageError` before it joins or leads a computation, as
any other write to a cache does there.

**Test.** `CacheTest.AGroupsBodyComputesNothingThatOthersCouldShare`.

**Cost.** None.

**Tried and failed.** Nothing.
