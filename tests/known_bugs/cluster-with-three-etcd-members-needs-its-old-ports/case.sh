# shellcheck shell=bash
# Kind: broken promise.
# Promise: With --disk, `cluster up` "starts that pool again with its heaps", on "the same ports if they are free"
# (docs/operating/cli.md).
# A pool has --disk and --etcd-members 3. While it is down, other programs come to use its etcd members' peer ports, which are
# ephemeral ones. `cluster up` waits two minutes, and fails with "cannot reach etcd". The case waits 40 s.
# Cause: ReservedPort (src/cluster/scratch.cpp) falls back on any port, but an etcd that has data ignores --initial-cluster
# (launch_plan.cpp, plan_etcd), and dials its peers at their old ports.
# In the control, the servers' ports are taken instead.
# A fix to try: Start etcd empty if a peer port has changed, since the servers can rebuild it. At least fail at once, and name the port.
# seconds: 48
# timing
unset FARHEAP_POOL FARHEAP_SECRET_FILE FARHEAP_KEY_FILE
eval "$(farheap cluster up --disk --etcd-members 3)"
store || unclear "the heap was not stored"
farheap cluster down
if triggered; then taken=1,3,5; else taken=7,8,9; fi
# shellcheck disable=SC2046  # The addresses are words.
python3 -c '
import socket, sys, time
held = [socket.create_server(("127.0.0.1", int(each.split(":")[1]))) for each in sys.argv[1:]]
open("taken", "w").close()
time.sleep(1000)' $(jq -r ".addresses[$taken]" .farheap-cluster/shape.json) &
wait_for 20 test -e taken || unclear "the ports could not be taken"
timeout 40 farheap cluster up >variables || bug "the pool had not started after 40 s"
eval "$(<variables)"
farheap verify orders || unclear "the heap is not whole"
holds "the pool started on other ports"
