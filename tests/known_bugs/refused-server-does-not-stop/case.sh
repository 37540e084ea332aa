# shellcheck shell=bash
# Kind: crash or hang.
# Promise: docs/operating/operations.md, What belongs to another pool: "Stop it to give them up."
# Servers with no disk sleep through the loss of etcd and a `pool init`. They are refused when they wake, and while they run no heap can be
# made. SIGTERM does not end them: "no leading coordinator has answered". Only SIGKILL does. 0.5.0 takes them in, and they stop.
# Cause: 8219bbb8. ControlLink::follow_stop_request (src/server/net/control_link.cpp:100) lets a refused server go only before its briefing.
# In the control the coordinator's note survives, so the pool keeps its ID.
# A fix to try: Staying is the safe choice, so have the manual and that line of the log say that it is refused, and needs SIGKILL.
# seconds: 37
# timing
. "$CASE/common.sh"
pool 64MiB 2; fill 100; sleep 1
kill -STOP "${server_at[@]}"; end "$etcd_pid" "${coordinator_at[@]}"
rm -r etcd
if triggered; then rm farheap-*; fi
start_etcd; start_coordinator; start_server 7503 64MiB; start_server 7504 64MiB; sleep 3
if triggered; then farheap pool init >/dev/null && load run g 100 >/dev/null || unclear "no new heap"; fi
kill -CONT "${server_at[@]}"; sleep 3
kill "${server_at[7501]}"
wait_for 25 ended "${server_at[7501]}" && holds "it stopped"
bug "$(tail -n 1 server-7501.log)"
