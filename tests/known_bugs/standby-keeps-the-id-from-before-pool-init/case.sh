# shellcheck shell=bash
# Kind: broken promise.
# Promise: a standby leads after 2 s, and `status` shows health.
# A pool with no disks loses power and its etcd, and one coordinator loses its `state_dir`. That one leads, and asks for `pool init`. The pool
# works, and the status says healthy with no further line. But the other coordinator keeps the earlier ID, and refuses every server. Only
# logs say so. When the leader later dies, nobody leads, and programs are told only "Connection refused". 0.5.0 does not have it.
# Cause: 8219bbb8. Membership::objection_to_store (src/coordinator/membership.cpp:32) holds for good, and neither the leader nor `status`
# hears of it. cli.md's `pool init` does not say to empty the other coordinators' `state_dir`.
# In the control the second coordinator's `state_dir` is lost too.
# A fix to try: Have servers report a coordinator's refusal in their heartbeats, and `status` show it and count the pool as degraded.
# seconds: 29
# timing
. "$CASE/common.sh"
export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
servers() { for port in 7501 7502 7503; do start_server $port 64MiB; done; }
mkdir first second; make_keys; start_etcd
start_coordinator 7400 --state-dir first; start_coordinator 7401 --state-dir second
servers; ready 3; fill 100; sleep 1
end "$etcd_pid" "${server_at[@]}" "${coordinator_at[@]}"
rm -r etcd h.flushed second/*
triggered || rm first/*
start_etcd; : >coordinator-7401.log; start_coordinator 7401 --state-dir second
wait_for 20 grep -q 'leading, with' coordinator-7401.log
start_coordinator 7400 --state-dir first
servers; sleep 4
farheap pool init >/dev/null; fill 100; ready 3
end "${coordinator_at[7401]}"
out=$(load check h 100) && holds "the standby leads"
bug "the status was healthy, but the standby does not lead: $out"
