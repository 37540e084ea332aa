# shellcheck shell=bash
# Promise: DataLost is for keys whose two copies are gone.
# Two servers of five fall silent, a heap is made before that is noticed, and they turn out to be
# dead. Nothing was ever saved on them, and the open has not returned. Yet the new heap has lost
# shards for good, and status says so.
# Cause: a first member's span starts at zero, so src/coordinator/shard_review.cpp:102 finds a gap
# in an empty shard. It shows in every run. CONTROL=1 makes the heap after the deaths are noticed.
# seconds: 30
# timing
pool 256MiB 5
kill -STOP "${server_at[7501]}" "${server_at[7502]}"
triggered || wait_for 10 servers_up 3
prog >out 2>&1 &
program=$!
sleep 0.3
kill -9 "${server_at[7501]}" "${server_at[7502]}"
wait $program || unclear "the program failed: $(tail -n 1 out)"
[[ $(<out) == works ]] && holds "the new heap works"
bug "a heap that was made after both failures throws: $(<out)"
