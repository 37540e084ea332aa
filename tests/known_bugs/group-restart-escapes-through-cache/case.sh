# shellcheck shell=bash
# Promise: every error derives from farheap::Error; a cache write in a body throws UsageError.
# A group's body calls get_or_compute, and the group starts again inside the computation. Another
# thread, in no group, that asks for the same key is handed the group's private exception, which is
# no std::exception, and the process aborts.
# Cause: get_or_compute leads a flight with no require_outside_group
# (src/containers/cache_core.cpp:70), and Flights::lead shares whatever is thrown (flights.hpp:65).
# Shows every time. In the control the first caller is in no group.
# seconds: 30
# timing
pool 256MiB 3
mode=plain
triggered && mode=group
out=$(prog $mode 2>&1) && holds "$out"
[[ $out == *Overtaken* ]] && bug "a caller that is in no group, and catches std::exception: ${out//$'\n'/ }"
unclear "the program failed: $out"
