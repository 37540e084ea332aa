# shellcheck shell=bash
# Promise: cut off from the pool, calls throw Unavailable at the timeout.
# With the pool paused, N threads that call size(), start a loop, open a root or make their first
# object throw one after another, a whole timeout apart. The 16th waits 16 timeouts: 8 minutes by
# default.
# Cause: each waits with no deadline for a Mutex that is held across the wait for the pool, and then
# starts a timeout of its own: save_all_mutex_ (src/runtime/heap/space.cpp, save_all), roots_mutex_
# and ids_mutex_ (src/runtime/heap/catalog.cpp, open_root and reserve_ids). Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && threads=16 || threads=1
calls=(size loop root make) pids=()
for call in "${calls[@]}"; do line "$call" $threads >"$call.out" 2>&1 & pids+=($!); done
for call in "${calls[@]}"; do wait_for 20 test -e "$call.ready" || unclear "$call: $(cat "$call.out")"; done
kill -STOP "${server_at[@]}"
touch paused
wait "${pids[@]}"
late=0 saw=
for call in "${calls[@]}"; do
  read -r ms _ <"$call.out"
  [[ $ms =~ ^[0-9]+$ ]] || unclear "$call: $(cat "$call.out")"
  saw+=" $call $ms ms;"
  ((ms > 4000)) && late=1
done
((late)) && bug "with a timeout of 1 s, the last of $threads callers ended after:$saw"
holds "with a timeout of 1 s, the last of $threads callers ended after:$saw"
