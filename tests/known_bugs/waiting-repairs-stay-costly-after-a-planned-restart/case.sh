# shellcheck shell=bash
# Kind: other (a gain that is lost; no data is at risk).
# Promise: heaps that only wait take turns, except "while a server is awaited or in doubt" (journal/cost-of-waiting-repairs.md).
# A server with a disk is stopped with SIGTERM and started again, and the pool is healthy. Later another server dies, and 150
# heaps' fills cannot reach their sources. The leader reviews every heap at every sweep, and takes three to four times the CPU
# of a pool that had no restart. That lasts for restart_wait, 30 minutes, so it follows every rolling restart or upgrade.
# Cause: Repairer::sweep (src/coordinator/repair/repair.cpp) tests `now < server.awaited_until`, which stays set after the
# server has returned. By reading, `has_doubts` also stays set, for as long as it is listed, on a server that died while it was unchecked.
# The control measures two pools with no restart.
# A fix to try: count awaited_until only for a server that is absent, or lately back, and has_doubts only for one that is heard.
# timing
# slow
# limit: 300
disk_server() { start_server 7501 1GiB --data-dir disk; }
ticks() { awk '{ print $14 + $15 }' "/proc/${coordinator_at[7400]}/stat"; }
# measure FOLDER [restart]: sets `cost` to the leader's ticks in 10 s.
measure() {
  mkdir "$1" && cd "$1" || unclear "no folder"
  export FARHEAP_FAULTS=$PWD/faults FARHEAP_SECRET_FILE=$PWD/secret FARHEAP_KEY_FILE=$PWD/key
  make_keys; start_etcd; start_coordinator
  farheap server --init --data-dir disk >/dev/null
  disk_server; start_server 7502 1GiB; start_server 7503 1GiB
  wait_for 30 started_with 3 && heaps 150 || unclear "the heaps were not made"
  if [[ -n ${2:-} ]]; then
    kill "${server_at[7501]}"; wait "${server_at[7501]}"
    disk_server
    wait_for 30 servers_up 3 && wait_for 60 healthy || unclear "the server did not return"
  fi
  rules 'between=server-* and=server-* block'
  sleep 0.2
  { kill -KILL "${server_at[7502]}"; wait "${server_at[7502]}"; } 2>/dev/null
  sleep 20
  healthy >/dev/null && unclear "the repair did not wait"
  local before=$(ticks)
  sleep 10
  cost=$(($(ticks) - before))
  { kill -KILL "${server_at[@]}" "${coordinator_at[@]}" "$etcd_pid"; wait; } 2>/dev/null
  rm -rf etcd disk; cd ..
}
measure plain; plain=$cost
measure second "$(triggered && echo restart)"
((cost < 2 * plain)) && holds "the leader took $cost ticks in 10 s, and $plain in the first pool"
bug "after a planned restart the leader took $cost ticks in 10 s, and $plain without one"
