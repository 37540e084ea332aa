# shellcheck shell=bash
# Kind: other (a pool that was stopped in good order opens no heap when it is started again, and raises a critical alert).
# Promise: "No single failure causes such a doubt" about etcd (COORD-9), and "pools that exist need" no command (COORD-2).
# docs/operating/operations.md stops a pool with no disks so: "remove the heaps, and stop the servers before the coordinators".
# It is then started again, with its etcd and state_dir. Nothing has failed, and the leader let each server go. But the pool is
# WAITING, and opens throw Unavailable, until an operator runs `pool recover`, whose survey lists servers as missing.
# Cause: RollCall::choose (src/coordinator/recovery/roll_call.cpp) keeps the last witnesses when none is left to choose, and etcd
# does not record that they were let go. The next leader finds them gone (Doubt::kWitnessesGone).
# The control restarts only etcd and the coordinator.
# timing
pool 256MiB 3
kv write orders 100 v1 && farheap heap remove orders >/dev/null || unclear "no load"
if triggered; then
  kill "${server_at[@]}"
  for pid in "${server_at[@]}"; do wait_for 30 ended "$pid" || unclear "a server did not stop"; done
fi
kill "${coordinator_at[7400]}"; wait "${coordinator_at[7400]}"
kill "$etcd_pid"; wait "$etcd_pid"

start_etcd; start_coordinator
if triggered; then for port in 7501 7502 7503; do start_server $port; done; fi
wait_for 30 servers_up 3 || unclear "the servers did not join"
sleep 5
said=$(kv write orders 100 v2) && holds "a heap opens"
[[ $(farheap status --json | jq .awaits_recovery) == true ]] && bug "the pool awaits recovery, and an open gives $said"
unclear "$said"
