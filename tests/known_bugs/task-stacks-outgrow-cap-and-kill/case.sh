# shellcheck shell=bash
# Promise: architecture.md, The budget: task stacks are covered.
# Under a cap of 64 MiB and the default budget, spawn() goes on making stacks after the budget has
# shrunk to its floor, and the process is killed, far below the 32,000 tasks at which spawn throws.
# Cause: Scheduler::spawn (src/runtime/tasks/scheduler.cpp) neither charges a stack, nor waits, nor
# refuses. Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
unset FARHEAP_BUDGET
triggered && count=16000 || count=256
capped $((64 << 20)) tasks $count >log 2>errors
code=$?
grep -q loaded log || unclear "status $code before any task: $(cat log errors)"
((code == 137)) && bug "killed at its 64 MiB limit while spawning up to $count tasks"
((code == 0)) || unclear "status $code: $(cat log errors)"
holds "$count tasks: $(tail -n 1 log)"
