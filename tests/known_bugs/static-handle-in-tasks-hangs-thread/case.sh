# shellcheck shell=bash
# Kind: crash or hang.
# Promise: tasks run "plain blocking code", and only one that "holds a lock across a farheap call" needs care
# (docs/guides/tasks.md). No fault, and the program has no lock.
# A function keeps its handle in a static variable: `static auto orders = heap.root<Orders>("orders")`. Two tasks call
# it. The thread stops for ever, with no error or timeout. The guide does not warn of it.
# Cause: root() gives way on a miss (src/runtime/tasks/scheduler.cpp:229-237) while the C++ runtime holds the variable's
# guard, and the second task blocks the thread on that guard. Nothing notices a thread whose waiting tasks never run.
# Shows every time. The control calls the function once before the tasks start.
# A fix to try: A watchdog that names it, or let `root()` block the thread.
# seconds: 19
pool
prog fill || unclear "the fill failed"
out=$(timeout -s KILL 15 prog "$(triggered && echo lazily || echo early)" 2>&1)
status=$?
((status == 0)) && holds "$out"
[[ $out == *task* ]] && holds "it was told: $out"
((status == 137)) && bug "two reads had not ended after 15 s, with a timeout of 2 s"
unclear "the program failed with $status: $out"
