# shellcheck shell=bash
# Promise: with etcd down, open heaps read and save; a quiet owner's heap is never deleted; an
# import is removed only after damage, a full pool, a kill or a long stop.
# etcd stalls for 8 s while a healthy import waits for its input, as from ssh or an object store.
# The leader deletes it. No link hangs: the importer answers every ping, so a heartbeat on idle
# links would not cure this.
# Cause: a leader without etcd discards all that clients send, answers to OwnerPing too
# (src/coordinator/coordinator.cpp:91), but goes on judging owners by their silence
# (remove_abandoned_imports, src/coordinator/leader.cpp:118). Shows every time. Control: the input
# pauses just as long, but etcd runs.
# seconds: 30
# timing
pool 256MiB 3
{ prog fill h 20 && farheap heap export h backup; } >/dev/null || unclear "no backup was made"
{ head -c 10000000 backup; wait_for 60 test -e resume; tail -c +10000001 backup; } |
  farheap heap import - copy >import.out 2>&1 &
import=$!
importing() { farheap heap list | grep -q importing; }
wait_for 10 importing || unclear "the import did not start"
sleep 1
if triggered; then kill -STOP "$etcd_pid"; fi
sleep 8
kill -CONT "$etcd_pid"
wait_for 10 healthy
touch resume
wait "$import" || bug "$(tail -n 1 import.out)"
prog check copy 20 || bug "the copy is not whole"
holds "$(tail -n 1 import.out)"
