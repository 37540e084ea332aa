# shellcheck shell=bash
# Kind: other (a local read waits on the network).
# Promises: B5, and "A group lets go of its objects before it waits" (docs/guides/groups.md).
# A group reads a local account, and then a remote element of a Vector. The servers are paused. The group keeps the account
# locked through that miss, so another thread's read of it waits for as long as the outage lasts.
# Cause: a sequence's reads pass the group by, so its wait for a fetch releases nothing
# (journal/bugs/miss-in-group-body-blocks-local-reads.md).
# Shows every time. The control reads the rate from a map.
# A fix to try: Have any miss in a body go through OpenGroup::step_out, as ChunkedSequence::settle does.
# timing
pool
prog "$(triggered && echo vector || echo map)" >job.out 2>&1 &
job=$!
wait_for 20 test -e opened || unclear "the job did not start"
kill -STOP "${server_at[@]}"
touch paused
sleep 7
kill -CONT "${server_at[@]}"
wait $job
case $? in 0) holds "$(<job.out)" ;; 10) bug "$(<job.out)" ;; *) unclear "the program failed: $(<job.out)" ;; esac
