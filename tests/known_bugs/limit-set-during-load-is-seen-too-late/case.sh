# shellcheck shell=bash
# Promise: docs/architecture.md, the budget. "Every 50 ms it also reads the limits again ... so it follows a limit that is set".
# A program with a default budget and no limit loads 600 MB in four threads. When it holds 100 MiB, its cgroup is given a
# limit of 160 MiB. It is killed at that limit (limit-set-after-start-is-ignored, if the limit comes during a fast load).
# Cause: with no limit, the runtime looks only every 100 ms (src/runtime/engine.cpp:153-157), however fast it is growing, and
# the load takes the other 60 MiB in less than that. The page may be the thing to correct.
# It shows in some runs, so the case has eight. The control sets the same limit before the start.
# seconds: 20
# timing
pool 2GiB 3
unset FARHEAP_BUDGET
for run in 1 2 3 4 5 6 7 8; do
  group=$MEMORY_GROUP/$run
  mkdir -p "$group" || unclear "no memory cgroup can be made here"
  triggered || echo 160M >"$group/memory.limit_in_bytes"
  (echo 0 >"$group/cgroup.procs" && exec prog) &
  pid=$!
  until read -r used <"$group/memory.usage_in_bytes" && ((used > 100 << 20)); do ended "$pid" && break; done
  echo 160M >"$group/memory.limit_in_bytes"
  wait "$pid"
  status=$?
  ((status != 137)) || bug "run $run was killed; it held $((used >> 20)) MiB when the limit of 160 MiB was set"
  ((status == 0)) || unclear "status $status"
done
holds "eight runs ended with status 0"
