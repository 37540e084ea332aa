# shellcheck shell=bash
# Kind: crash or hang.
# Promise: `server drain` "moves its shards away ... and returns when it holds none", or is refused (operating/cli.md).
# One of five servers with disks is stopped on purpose. A drain of another then stops part-way, and gives no reason, until
# the first returns or restart_wait ends, which is 30 minutes. It keeps just the shards that no other running server has whole.
# Cause: no member pulls while a server is awaited (src/coordinator/shard_review.cpp:383-386), and a shard with a filling
# member is never moved (shard_review.cpp:39). A drain is not among the reasons to end that wait (catch_up.cpp:55-72).
# Shows every time. In the control the stopped server has returned.
# A fix to try: End the wait for a draining member's shards.
# seconds: 53
# timing
serve() { start_server "$1" 256MiB --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator
for port in {7501..7505}; do farheap server --init --data-dir "d$port" && serve "$port"; done
wait_for 30 servers_up 5 || unclear "the pool did not start"
keys put h 2000 first || unclear "the first load failed"
kill -TERM "${server_at[7501]}"; wait "${server_at[7501]}"
keys put h 2000 second || unclear "the second load failed"
twin=$(farheap heap show h | grep filling | tail -n 1 | grep -oP ':\K\d{4}(?! \()') || unclear "no shard has a substitute"
triggered || { serve 7501; wait_for 30 healthy; }
timeout 45 farheap server drain "127.0.0.1:$twin" >drain.out 2>&1
(($? == 124)) || holds "$(tail -n 1 drain.out)"
bug "a drain of 1 MiB has not ended after 45 s: $(tail -n 1 drain.out)"
