# shellcheck shell=bash
# Kind: crash or hang.
# library.md: "A budget from the cgroup shrinks as the program ... take[s] more". process.md lets `main` end in `pthread_exit`.
# Under a limit of 256 MiB, main starts a thread and calls pthread_exit. The thread fills its budget, and then slowly takes
# 120 MiB of ordinary memory. The budget never shrinks, and the process is killed.
# Cause: /proc/self is the first thread, and once that has ended, statm is all zeros and mountinfo cannot be read. So
# MemoryLimit::revise gives up each time (src/runtime/memory/memory_limit.cpp:75,115), and a runtime that is made later finds no
# cgroup at all (src/base/cgroup.cpp:36,78). Both orders are tried. Shows every time. In the control main joins the thread.
# A fix to try: Read a live thread's files under /proc.
# seconds: 17
# timing
unset FARHEAP_BUDGET
pool 512MiB 3
killed=
for order in before after; do
  capped $((256 << 20)) prog "$(triggered && echo exit || echo join)" $order; status=$?
  ((status == 137)) && killed+=" $order"
  ((status == 0 || status == 137)) || unclear "the program ended with status $status"
  farheap heap remove --force $order >/dev/null
done
[[ -z $killed ]] && holds "the program stayed within its limit"
bug "killed at the limit, with the heap opened this side of main's end:$killed"
