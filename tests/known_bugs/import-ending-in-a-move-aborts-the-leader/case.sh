# shellcheck shell=bash
# Promise: imports and drains work, and a coordinator does not crash.
# An import ends while a shard of it starts to move to a server that is new to the heap, by a drain,
# a repair or evening out. The leader aborts: "catalog.cpp:275: well_formed(record) does not hold".
# With no standby, the import is lost. The window is one etcd transaction. The case widens it by
# stalling etcd for 1.5 s.
# Cause: rename_import (src/coordinator/imports.cpp:36-40) passes a draft to Catalog::adopt, which
# clears `draft` (src/coordinator/catalog.cpp:161). So seal() does not rebuild the list of servers
# (catalog.cpp:266), which lacks the new one. Shows every time. Control: the same stall and drain,
# but the import ends after them.
# seconds: 30
# timing
pool 256MiB 3
{ prog fill h 5 && farheap heap export h backup && farheap heap remove h; } >/dev/null || unclear "no backup was made"
{ head -c -20 backup; wait_for 60 test -e resume; tail -c 20 backup; } | farheap heap import - h >import.out 2>&1 &
import=$!
importing() { farheap heap list | grep -q importing; }
wait_for 10 importing || unclear "the import did not start"
start_server 7504 256MiB
wait_for 10 servers_up 4 || unclear "the fourth server did not start"
sleep 1

kill -STOP "$etcd_pid"
sleep 0.5
farheap server drain 127.0.0.1:7501 --no-wait >drain.out 2>&1 &
sleep 0.3
if triggered; then touch resume; fi
sleep 0.7
kill -CONT "$etcd_pid"
wait_for 3 ended "${coordinator_at[7400]}" && bug "$(tail -n 1 coordinator-7400.log)"
touch resume
wait "$import" || bug "$(tail -n 1 import.out)"
prog check h 5 || bug "the copy is not whole"
holds "$(tail -n 1 import.out)"
