# shellcheck shell=bash
# Promise: the default budget follows the cgroup's limit when that is lowered.
# A program starts in a cgroup with no limit, and is then given one, as by `docker update --memory`
# or `systemctl set-property`. The limit comes down to 256 MiB while the program uses about 10, and
# 2 s later it starts to load. The budget stays at half of the machine's RAM, and the process is
# killed.
# Cause: src/runtime/memory/memory_limit.cpp:73 keeps the cgroup only if it had a limit at the
# start. It shows in every run, if no cgroup above has a limit. The control starts with a limit of 1
# GiB, which is lowered in the same way.
# seconds: 30
# timing
unset FARHEAP_BUDGET
pool 1GiB 3
if triggered; then first=-1; else first=$((1 << 30)); fi
capped $first prog >ready & program=$!
wait_for 20 grep -q ready ready || unclear "the program did not start: $(cat ready)"
for mib in $(seq 1024 -16 256); do echo $((mib << 20)) >"$(echo "$MEMORY_GROUP"/*/)memory.limit_in_bytes"; sleep 0.06; done
sleep 2; touch go
wait $program; status=$?
((status == 0)) && holds "400 MB were loaded under the lowered limit"
((status == 137)) && bug "the process was killed at a limit of 256 MiB that was set after it started"
unclear "the program ended with status $status"
