# shellcheck shell=bash
# Kind: crash or hang.
# Promise: `server drain` "returns when it holds none. It is refused if the others lack the room" (operating/cli.md).
# Two large servers hold a value of 40 MiB, and four small ones have room for it only together. A drain of a large one is accepted, and
# waits for ever with no reason given, while the status says healthy.
# Cause: the check compares totals (src/coordinator/departure.cpp:143-146), and nothing tells the command that the drain is stuck
# (apps/farheap/admin_commands.cpp:37-44). Shows every time. The control has the same bytes in small values.
# A fix to try: Refuse or fail it, with the reason.
# seconds: 58
# timing
make_keys; start_etcd; start_coordinator
start_server 7501 256MiB; start_server 7502 256MiB
wait_for 30 servers_up 2 || unclear "no pool"
FARHEAP_BUDGET=512MiB prog "$(triggered && echo 1 || echo 1000)" || unclear "no heap"
for port in 7503 7504 7505 7506; do start_server $port 32MiB; done
wait_for 30 servers_up 6 || unclear "no pool"
sleep 2
timeout 45 farheap server drain 127.0.0.1:7501 >drain.out 2>&1; code=$?
farheap status
((code == 124)) && bug "accepted, and still at '$(tail -n 1 drain.out)' after 45 s; $(farheap status | head -n 3 | tr -s ' \n' ' ')"
holds "$(tail -n 1 drain.out)"
