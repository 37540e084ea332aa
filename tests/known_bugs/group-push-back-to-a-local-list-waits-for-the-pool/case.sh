# shellcheck shell=bash
# Kind: other (a local access waits on the network, and fails in an outage).
# Promises: GRP-9, "while the pool is down, groups on local objects go on" (docs/guides/groups.md), and B5.
# A restarted service appends to a local list of a ListMap in groups, as the porting guide's example does. The servers are
# paused. The push that fills the list's 512 B waits for the whole timeout and throws Unavailable.
# A plain push_back of the same elements never waits.
# Cause: OpenLists::push_back (src/containers/list/keyed_lists.cpp) writes the new chunk with Group::put_bytes, which
# first fetches the key, though the head says that it is unused. The plain path uses put_first, with no fetch.
# Shows every time. The control pushes plainly, beside the same groups.
# A fix to try: Pin the chunk's key as an overwrite, with no fetch, as Group::create_bytes does.
# timing
pool
prog fill || unclear "the first run failed"
prog "$(triggered && echo group || echo plain)" >job.out 2>&1 &
job=$!
wait_for 20 test -e opened || unclear "the job did not start"
kill -STOP "${server_at[@]}"
all_stopped() { for pid in "${server_at[@]}"; do ! grep -h ^State "/proc/$pid"/task/*/status | grep -qv stopped || return 1; done; }
wait_for 10 all_stopped || unclear "the servers did not stop"
touch paused
wait $job
case $? in 0) holds "$(<job.out)" ;; 10) bug "$(<job.out)" ;; *) unclear "the program failed: $(<job.out)" ;; esac
