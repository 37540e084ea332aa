# shellcheck shell=bash
# Kind: hang. It takes no fault, and default settings.
# Promise: a server with a disk stops once each of its shards has a sound copy that stays (CATCH-1, OPS-6).
# Sixteen programs run short jobs, each in a heap of its own: about 40 new heaps a second. (At 20, a stop took 30 to 52 s.)
# A server of the healthy pool gets SIGTERM. It does not stop for as long as the jobs go on, and logs that the other copies of
# some shards "are not yet known to be free of corruption". The systemd unit has no time limit, so a rolling restart hangs.
# Cause: step_out (src/coordinator/repair/departure.cpp) sets `steps_out` only in a call that finds every twin walked
# (count_unchecked_twins). Until then Server::takes_shards is true, so each new heap is dealt onto the leaver, and brings
# twins that are not walked. The server asks every 100 ms, and a walk counts only in a later call, so it needs a longer gap
# with no new heap. A server with no disk is marked as draining first, and so gets none.
# In the control the same jobs reopen their heaps.
# A fix to try: give no new shard to a server that has asked to stop, while others can take it.
# timing
start() { farheap server --init --data-dir "d$1" >/dev/null; start_server "$1" 2GiB --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator; start 7501; start 7502; start 7503
wait_for 30 farheap pool init && wait_for 30 servers_up 3 || unclear "the pool did not start"
way=reuse programs=()
triggered && way=make
for j in {1..16}; do short_jobs "job$j-" $way >"ran-$j" & programs+=($!); done
sleep 2
wait_for 10 healthy || unclear "the pool is not healthy"

began=$SECONDS
kill -TERM "${server_at[7501]}"
wait_for 60 ended "${server_at[7501]}" && stopped=1
waited=$((SECONDS - began)) reason=$(grep 'not stopping' server-7501.log | tail -n 1 | cut -d' ' -f4-)
touch stop
for program in "${programs[@]}"; do wait "$program" || unclear "a job failed"; done
ran=$(cat ran-* | awk '{ sum += $1 } END { print sum }')
[[ -z ${stopped:-} ]] || holds "the server stopped after $waited s, beside $ran jobs"
wait_for 5 ended "${server_at[7501]}" || unclear "the server does not stop even after the jobs"
bug "the server stopped only when the $ran jobs had ended, after $waited s: $reason"
