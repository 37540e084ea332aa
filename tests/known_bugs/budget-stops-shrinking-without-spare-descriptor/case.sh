# shellcheck shell=bash
# Promise: the default budget shrinks as the program grows; reads need no spare descriptor.
# A program in a 256 MiB cgroup is at its descriptor limit, as a server is in a burst of
# connections, and its own memory grows by 20 MiB a second. The budget stays where it was, and the
# kernel kills the process.
# Cause: src/runtime/memory/memory_limit.cpp:32 and src/base/cgroup.cpp:51,57 open their files anew
# for each look, and memory_limit.cpp:88 skips the look when that fails. It shows in every run. The
# control leaves 8 descriptors free.
# seconds: 30
# timing
unset FARHEAP_BUDGET
pool 512MiB 3
if triggered; then spare=0; else spare=8; fi
capped $((256 << 20)) prog $spare; status=$?
((status == 0)) && holds "the budget gave way, with $spare descriptors to spare"
((status == 137)) && bug "the process was killed at its memory limit, with $spare descriptors to spare"
unclear "the program ended with status $status"
