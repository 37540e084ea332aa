# shellcheck shell=bash
# Kind: crash or hang (the leader ends a sound server, and advises emptying its disk).
# Promises: an old etcd is rebuilt from the servers, and a stalled coordinator condemns nobody.
# A server with a disk restarts at a new address, and the pool is healthy again. Later etcd is restored from a snapshot from before that,
# the server is silent for the new leader's first 5 s, and a program opens a heap. When the server is heard again, the leader ends its
# process: "the server at OLD ADDRESS has taken its place, with a copy of its disk; give one of the two an empty `data_dir`".
# There is no copy, and nothing runs at the old address. With STANDBY=1 etcd is sound, and a standby that was paused through the move
# takes over. 0.5.0 does not have it: there the server rejoins.
# Cause: 8219bbb8. The roster keeps the first address that it learns for a silent server (Roster::mention, src/coordinator/roster.cpp), even
# if a newer record has another. Catalog::seal (catalog.cpp:383) writes that old address into the records. successor_of
# (copied_disks.cpp:13) then takes any other address for a successor.
# In the control the server restarts at the same address.
# A fix to try: Have seal keep a record's own address for a server that has not joined this leader's term, and have a loaded or rebuilt
# record correct the roster. Better, compare a number that each briefing raises, and not addresses.
# timing
. "$CASE/common.sh"
[[ -z ${STANDBY:-} ]] || export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
disk_pool
fill 2000
if [[ -n ${STANDBY:-} ]]; then
  start_coordinator 7401; sleep 2; kill -STOP "${coordinator_at[7401]}"
else
  end "$etcd_pid"; cp -r etcd etcd-snapshot; start_etcd; wait_for 20 healthy
fi
port=$(triggered && echo 7511 || echo 7501)
kill "${server_at[7501]}"; wait "${server_at[7501]}"
disk_server "$port" 7501; sleep 2; ready 3
fill 2000; sleep 1

kill -STOP "${server_at[$port]}"
end "${coordinator_at[7400]}"
if [[ -n ${STANDBY:-} ]]; then
  kill -CONT "${coordinator_at[7401]}"
else
  end "$etcd_pid"; rm -r etcd; mv etcd-snapshot etcd; start_etcd; start_coordinator
fi
sleep 5
load check h 2000 >/dev/null || unclear "the heap did not open"
kill -CONT "${server_at[$port]}"
sleep 4
ended "${server_at[$port]}" && bug "the only process with that disk has ended: $(tail -n 1 "server-$port.log")"
ready 3
holds "the server has rejoined, and the pool is healthy"
