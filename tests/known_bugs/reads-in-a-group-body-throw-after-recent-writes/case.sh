# shellcheck shell=bash
# Kind: broken promise.
# Promise: a group's body may make plain reads, and only writes, clears, flushes and groups throw there
# (docs/guides/groups.md). No fault.
# `Cache::size()` and a query of `view_of(vector)` throw UsageError in a body, saying that it "can write only through its
# Group". They do so only while earlier puts or pushes are pending, so code that passes its tests fails now and then.
# Cause: both finish those earlier writes on the caller's thread: `settled()` in src/containers/cache_core.cpp, and
# `settled_size()` in include/farheap/vector.hpp.
# Shows every time. The control flushes before the group.
# A fix to try: Settle through `GroupHooks::step_out`, as `CoreSpace::save_all` does (src/runtime/heap/space.cpp:178).
# seconds: 8
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
