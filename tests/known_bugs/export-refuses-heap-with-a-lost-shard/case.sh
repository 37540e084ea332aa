# shellcheck shell=bash
# After two deaths most of a heap is sound, but `heap export` saves none of it, even once the loss is accepted.
# Cause: an export cannot say which keys are lost, and they would read as absent. The control kills nothing.
# seconds: 5
pool 64MiB 8
fill || unclear "the load failed"
if triggered; then
  pair=$(farheap heap show h | awk '$1 == 5 { print $(NF-1), $NF }')
  for address in $pair; do kill -STOP "${server_at[${address#*:}]}"; done
  for address in $pair; do kill -9 "${server_at[${address#*:}]}"; done
  lost() { farheap status | grep -q 'DATA LOST'; }
  wait_for 20 lost || unclear "nothing was lost"
fi
farheap heap accept-loss h || unclear "the loss was not accepted"
out=$(farheap heap export h h.bak 2>&1) && holds "$out"
bug "$out"
