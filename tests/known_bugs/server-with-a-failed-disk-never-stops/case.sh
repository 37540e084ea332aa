# shellcheck shell=bash
# Kind: crash or hang.
# Promise: for FarheapDiskFailed, "after a failure, restart it"; a server that is asked to stop "goes once each [copy]
# has another complete and sound copy" (operating/operations.md).
# A sync fails, and the server's shards are repaired elsewhere. It then ignores SIGTERM for good, though it holds nothing
# and a leader runs. The systemd unit has no time limit, so `systemctl restart` hangs too.
# Cause: the request to stop goes through the sync gate (src/server/net/control_link.cpp:198-204), which drops every
# message once the disk has failed (src/server/disk/sync_gate.hpp:30). hand_over() waits for the answer (control_link.cpp:90).
# Shows every time. The control has no disk fault.
# A fix to try: Send that request round the gate.
# timing
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do
  farheap server --init --data-dir d$port && mkdir d$port/faults && start_server $port 256MiB --data-dir d$port
done
wait_for 30 servers_up 3 || unclear "the pool did not start"
keys put h 1000 first || unclear "the first load failed"
triggered && touch d7501/faults/failing-sync
keys put h 1000 second || unclear "the second load failed"
rm -f d7501/faults/failing-sync
wait_for 40 healthy || unclear "the repair did not end"
kill -TERM "${server_at[7501]}" 2>/dev/null
wait_for 45 ended "${server_at[7501]}" && holds "the server stopped"
bug "the pool is healthy without it, but 45 s after SIGTERM it says: $(tail -n 1 server-7501.log)"
