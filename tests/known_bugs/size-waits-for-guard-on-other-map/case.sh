# shellcheck shell=bash
# Promise: size() and loops save the map's own writes (docs/guide.md); errors say what happened.
# After any Ptr::free, size() of one map (and likewise a loop) waits for another thread's write
# guard on a DIFFERENT map, and at the timeout throws Unavailable, which blames a healthy pool. The
# program never calls flush().
# Cause: the free starts a barrier of the whole heap by itself (Barrier::tick), which waits for the
# guard, and rounds go one at a time (src/runtime/write_back/barrier.cpp:101), so the map's own
# round queues behind it. Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && mode=free || mode=keep
out=$(timeout 30 count $mode 2>&1) || unclear "the program failed: $out"
healthy >/dev/null || unclear "the pool is not healthy"
[[ $out == 2 ]] && holds "size() gave 2"
bug "size() of map b, under another thread's guard on map a, gave $out"
