# shellcheck shell=bash
# Kind: broken promise.
# Promise: a tenant's key works "within its quota" (operating/security.md). "At its quota, a tenant's allocations throw `PoolFull`, and
# everything else keeps working" (operating/cli.md).
# A tenant is at its quota of 2 MiB. Its jobs go on opening heaps under new names, and store nothing. About 480 of those, all closed, fill a
# pool of 240 MiB, and other tenants get PoolFull. `tenant list` still shows 2 MiB for it.
# Cause: a new heap is checked against the pool only (src/coordinator/ownership.cpp:48-68), and the servers' memory for it is booked to
# no tenant (src/server/replica/ledger.cpp:60-65,168). Shows every time. The control opens ten.
# A fix to try: Charge it, and refuse a new heap at the quota.
# seconds: 44
# timing
pool 128MiB 3
farheap tenant key batch batch.key && farheap tenant quota batch 2MiB || unclear "no tenant"
fill orders 10 || unclear "no heap"
FARHEAP_KEY_FILE=batch.key fill first all || unclear "the quota was not filled"
FARHEAP_KEY_FILE=batch.key jobs-of-a-tenant "$(triggered && echo 1000 || echo 10)"
sleep 8
farheap status; farheap tenant list
out=$(fill orders 5) && holds "the other tenant still has room"
read -r _ heaps used _ < <(farheap tenant list | grep ^batch)
bug "a tenant with a quota of 2 MiB, of which it uses $used, has $heaps heaps. The pool is $(farheap status | grep -o '[0-9.]* MiB of.*%)'), and another tenant with 22 MiB gets ${out%%:*}"
