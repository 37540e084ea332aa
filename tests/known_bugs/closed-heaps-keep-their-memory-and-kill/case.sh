# shellcheck shell=bash
# Kind: crash. New since 0.5.0, where it holds.
# Promise: a runtime's memory is returned "when the heap's handles have gone, and each thread that used it has ended or
# used another heap" (docs/reference/process.md). No fault.
# One thread runs jobs in turn, in a task. Each opens a heap with a Runtime of 64 MiB, fills it and closes it. The last four
# closed heaps keep all their memory, threads and sockets, and the kernel kills the process at its limit of 192 MiB.
# Idle threads that once used a heap do the same with no bound: 7 jobs left 370 MB and 76 descriptors, against 18 MB and 6
# in 0.5.0. The manual says that of threads, but the upgrade notes do not.
# Cause: `kKeptForTasks` (src/runtime/api/heap_leases.cpp:30), and a lease keeps the closed heap's arena resident.
# Shows every time. The control runs the jobs outside a task.
# A fix to try: at a close, give the heap's unpinned pages back to the kernel, as a handover does.
# timing
pool 1GiB
out=$(capped $((192 << 20)) prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "jobs done: $out" ;; 137) bug "killed after jobs $out" ;; *) unclear "the program failed: $out" ;; esac
