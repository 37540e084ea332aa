# shellcheck shell=bash
# Promise: at its quota, which counts both copies, a tenant gets PoolFull.
# A tenant is at its quota, and one server restarts. The tenant can allocate all that the server
# held, and stays that far over its quota once the repair has ended. Each further failure adds more.
# Cause: divide_quotas (src/coordinator/allowances.cpp:114-126) counts only what live servers
# report. divide_pool, just above, also counts the copies that are missing. Shows every time.
# Control: no server restarts.
# seconds: 30
# timing
pool 512MiB 3
farheap tenant quota default 60MiB >/dev/null
prog >owner.out &
owner=$!
wait_for 60 test -e full || unclear "the tenant never met its quota: $(cat owner.out)"
rules 'between=server-* and=server-* delay=50ms'  # Makes the repair last a few seconds, as a real one does.
if triggered; then
  kill -KILL "${server_at[7501]}"
  wait "${server_at[7501]}" 2>/dev/null
  start_server 7501
fi
sleep 2
settled() { farheap status | grep -q 'none needed'; }
wait_for 100 settled || unclear "the repair did not end"
touch stop
wait "$owner" || unclear "the tenant's program failed: $(cat owner.out)"
sleep 1
used=$(farheap tenant list --json | jq '.[0].committed_bytes')
percent=$((used * 100 / (60 << 20)))
((percent <= 103)) || bug "the tenant holds $percent% of its quota"
holds "the tenant holds $percent% of its quota"
