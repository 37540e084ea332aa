# shellcheck shell=bash
# Kind: crash or hang.
# Promise: one server's loss is a pause, and a reattach then takes under 5 s (CORE-17, CORE-21). A standby takes over
# only from a leader that has stopped (OPS-2). No limit on the number of heaps is documented.
# Three coordinators and four servers hold 14,000 empty, closed heaps. One server is killed, and started again. For
# minutes all three coordinators are then saturated. The leader fails to renew its claim and is deposed, as is the next,
# sound servers are called silent, and opens take 10 to 26 s. Five minutes on, the repair of almost no bytes had not
# ended. With 5,000 heaps the lead changed twice. The fix of leader-crawls-with-many-degraded-heaps does not reach this.
# Cause, from a profile: each heartbeat repeats every fill and every unsettled copy (Reporter::add_standing and
# FillBoard::report, src/server/replica/), and every coordinator decodes them on its one thread. Repairer::take_due
# (src/coordinator/repair/repair.cpp) starts repairs faster than they end, so the heartbeats grow to megabytes, which
# slows the ends further. A new leader first reloads and reviews every heap.
# The control has 1,000 heaps. It needs 6 GB of memory, and three to seven minutes. It was run on a busy machine.
# A fix to try: report only changes, and start a closed heap's repair only while few fills are open.
# timing
# limit: 1200
# slow
export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402
make_keys; start_etcd
for port in 7400 7401 7402; do start_coordinator $port; done
for port in 7501 7502 7503 7504; do start_server $port 8GiB; done
wait_for 30 started_with 4 || unclear "the pool did not start"
FARHEAP_BUDGET=256MiB heaps make "$(triggered && echo 14000 || echo 1000)" || unclear "the heaps were not made"
heaps read 30 && farheap status >before || unclear "the pool is not healthy"
terms() { cat coordinator-*.log | grep -c ': leading'; }
first=$(terms)
{ kill -9 "${server_at[7501]}"; wait "${server_at[7501]}"; } 2>/dev/null
start_server 7501 8GiB
start=$SECONDS
while ((SECONDS - start < 400)); do
  at=$SECONDS
  out=$(heaps read 30)
  code=$?
  echo "$((at - start)) s: the open took $((SECONDS - at)) s"
  ((code == 0 || code == 10)) || unclear "the program failed: $out"
  ((SECONDS - at < 10)) ||
    bug "$((at - start)) s after one death an open took $((SECONDS - at)) s, and the lead has changed $(($(terms) - first)) times. $out"
  farheap status --timeout 2s >/dev/null 2>&1 && break
  sleep 2
done
holds "no open took 10 s, and the lead changed $(($(terms) - first)) times in $((SECONDS - start)) s"
