# shellcheck shell=bash
# Kind: security.
# Promise: "a step is refused until every node has the one before" (operating/rotating-keys.md). security.md admits this limit.
# The operator's FARHEAP_POOL names only the leader, which is enough for every other command. A tenant's key is rotated and retired with
# no warning. When the standby takes over, it refuses the new key, and makes heaps for the retired one.
# Cause: the commands take the coordinators from FARHEAP_POOL (apps/farheap/rotation_commands.cpp:38), though every server knows them all.
# Shows every time. The control lists both.
# A fix to try: Take the list of coordinators from etcd.
# seconds: 33
# timing
export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
pool 64MiB 3
start_coordinator 7401
fill orders 1 || unclear "no heap"
sleep 2
listed=$(triggered && echo 127.0.0.1:7400 || echo "$FARHEAP_POOL")
for step in "tenant rotate default" "key reload" "tenant key default new.key" "tenant retire default" "key reload" "key status"; do
  FARHEAP_POOL=$listed farheap $step >step.out 2>&1 || holds "farheap $step was refused: $(tail -n 1 step.out)"
done
FARHEAP_KEY_FILE=new.key fill orders 1 || unclear "the new key does not work"
kill -KILL "${coordinator_at[7400]}"
sleep 6
out=$(FARHEAP_KEY_FILE=new.key fill orders 1) && holds "the standby took over, and takes the new key"
fill made-with-the-retired-key 0
farheap heap list | grep -q made-with-the-retired-key || holds "the standby does not take the retired key"
bug "every step passed, but once the leader has died the retired key makes a heap, and the new key gets ${out%%:*}"
