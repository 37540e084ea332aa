# shellcheck shell=bash
# Promise: guide.md. An object may have 64 MiB, and Unavailable means that the pool did not answer in time.
# No fault. With a budget of 32 MiB, a task gets a value of 21 MiB, which put() accepted. The value arrives, is evicted
# before the task pins it, and is fetched again, dozens of times. The call then throws Unavailable and blames the pool.
# Cause: nothing holds a fetched entry for its waiter (Space::pin_fetched, src/runtime/heap/space_pin.cpp). With
# such a value resident, the evictor is short of its slack (src/runtime/memory/evictor.cpp), and has no other victim.
# The control's budget is 64 MiB.
# timing
# seconds: 10
pool 1GiB 3
out=$(FARHEAP_BUDGET=$(triggered && echo 32MiB || echo 64MiB) prog 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
