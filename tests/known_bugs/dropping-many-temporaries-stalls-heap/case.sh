# shellcheck shell=bash
# Promise: flush, close and ~Heap save in a healthy pool; errors say what happened.
# After 25,000 temporaries of one entry are dropped together, a flush of one key throws Unavailable
# at the 30 s timeout, and blames the pool. So does close(), and ~Heap then gives up on the heap's
# writes.
# Cause: each dropped temporary gets a background task and a barrier round of its own
# (Catalog::recycle, src/runtime/heap/catalog.cpp). The flush queues behind all of those rounds
# (Barrier::request), and each is slowed by the polling of all the other tasks
# (Scheduler::run_round), so the time is quadratic. Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && count=${COUNT:-25000} || count=500
FARHEAP_BUDGET=1GiB timeout 60 drop $count >log 2>&1
code=$?
grep -q made log || unclear "status $code: $(tail -n 1 log)"
healthy >/dev/null || unclear "the pool is not healthy"
((code == 124)) && bug "after $count temporaries were dropped, a flush of one key had not ended in 60 s"
((code == 0)) || bug "status $code after $count temporaries were dropped: $(tail -n 2 log | tr '\n' ' ')"
read -r ms _ < <(tail -n 1 log)
((ms > 10000)) && bug "after $count temporaries were dropped, in a healthy pool: $(tail -n 1 log)"
holds "after $count temporaries were dropped: $(tail -n 1 log)"
