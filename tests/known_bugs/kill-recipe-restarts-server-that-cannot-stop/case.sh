# shellcheck shell=bash
# Kind: crash or hang.
# operations.md: to take a pool with disks down, "use `systemctl kill -s KILL` and then `systemctl stop` on the coordinators and then the servers".
# The operator kills every node, and then stops the coordinators and then the servers. By then the units have started them all again.
# The servers wait for a leader, and their unit has no time limit. (It works if the coordinators are stopped before any server is killed.)
# Cause: packaging/*.service have Restart=on-failure and RestartSec=1, and no RestartPreventExitStatus=SIGKILL.
# systemd itself is not run: the script does what those lines of the installed unit ask. Shows every time. The control stops within the second.
# A fix to try: A recipe that starts with `systemctl stop --no-block`.
# seconds: 39
# timing
unit=$PREFIX/lib/systemd/system/farheap-server.service
grep -rqF '`systemctl kill -s KILL` and then `systemctl stop`' "$PREFIX/share/doc/farheap" || holds "the manual has another recipe"
server() { start_server "$1" 128MiB --data-dir "disk-$1"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do farheap server --init --data-dir disk-$port >/dev/null; server $port; done
wait_for 30 servers_up 3 && prog write orders || unclear "no heap"

kill -9 "${coordinator_at[@]}" "${server_at[@]}"; wait "${coordinator_at[@]}" "${server_at[@]}" 2>/dev/null
if triggered && grep -qE '^Restart=(on-failure|on-abnormal|always)' "$unit" && ! grep -q '^RestartPreventExitStatus=.*KILL' "$unit"; then
  sleep "$(sed -n 's/^RestartSec=//p' "$unit")"; start_coordinator; for port in 7501 7502 7503; do server $port; done; sleep 2
fi
{ kill "${coordinator_at[@]}"; wait "${coordinator_at[@]}"; kill "${server_at[@]}"; } 2>/dev/null
wait_for 30 ended "${server_at[7501]}" && holds "the server is down"
bug "the restarted server still runs 30 s after the stop: $(tail -n 1 server-7501.log | cut -d' ' -f4-)"
