# shellcheck shell=bash
# Promise: docs/tasks.md, Stacks. Under a memory limit, spawn waits for a task to end or throws BudgetExceeded when no stack fits.
# A program with a default budget under a 64 MiB limit spawns 4,000 tasks, each of which fills a 64 KiB buffer on its stack
# before it first waits. It is killed at the limit (task-stacks-outgrow-cap-and-kill, with deeper stacks).
# Cause: StackRoom::revise (src/runtime/tasks/stack_room.hpp:28) admits a stack for each 32 KiB that is free, and the next
# look at the process is 100 ms later, since the budget is nearly empty (src/runtime/engine.cpp:153-157).
# It shows in most runs, so the case has five. In the control each task fills 8 KiB of its buffer.
# seconds: 20
# timing
pool 256MiB 3
unset FARHEAP_BUDGET
if triggered; then bytes=65536; else bytes=8192; fi
for run in 1 2 3 4 5; do
  capped 64M prog "$bytes"
  status=$?
  ((status != 137)) || bug "run $run was killed at its limit"
  ((status == 0)) || unclear "status $status"
done
holds "five runs ended with status 0"
