# shellcheck shell=bash
# Kind: other (a critical alert says "No heap opens and nothing is repaired" of a healthy pool).
# Promise: each alert fires on its condition, and `farheap_pool_*` comes from the leader (OPS-15, docs/operating/metrics.md).
# The leader loses its way to etcd, as when its machine's own member is cut off, and the standby takes over. The pool is healthy,
# and heaps open. The old leader goes on serving `farheap_pool_*` from its own stale state, with farheap_pool_standstill at 1.
# So FarheapStandstill fires for as long as that lasts, and `farheap status`, which it says to ask, names nothing to wait for.
# Cause: Collector::Collect (src/coordinator/io/metrics.cpp) adds the pool's series whenever `leading` is set, and a leader
# learns that it was deposed only from etcd. packaging/alerts.yml takes the maximum over all coordinators.
# The control ends the leader instead.
# timing
# limit: 240
# slow
command -v prometheus >/dev/null || unclear "it needs prometheus"
export FARHEAP_POOL=127.0.0.1:7400,127.0.0.1:7401
make_keys; start_etcd
etcd gateway start --endpoints 127.0.0.1:2379 --listen-addr 127.0.0.1:2479 2>gateway.log &
gateway=$!
farheap coordinator --listen 127.0.0.1:7400 --etcd http://127.0.0.1:2479 --secret-file secret --metrics-listen 127.0.0.1:9740 \
  2>coordinator-7400.log &
leader=$!
wait_for 30 grep -q leading coordinator-7400.log || unclear "no leader"
start_coordinator 7401 --metrics-listen 127.0.0.1:9741
for port in 7501 7502 7503; do start_server $port; done
wait_for 30 servers_up 3 && wait_for 30 farheap pool init && kv write orders 2000 v1 || unclear "the pool did not start"
cat >prometheus.yml <<END
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [$PREFIX/share/farheap/alerts.yml]
scrape_configs: [{job_name: farheap, static_configs: [{targets: ["127.0.0.1:9740", "127.0.0.1:9741"]}]}]
END
prometheus --config.file prometheus.yml --storage.tsdb.path series --web.listen-address 127.0.0.1:9090 2>prometheus.log &
is_scraped() { curl -s '127.0.0.1:9090/api/v1/query?query=farheap_pool_server_up' | grep -q 7501; }
wait_for 60 is_scraped || unclear "Prometheus did not start"
[[ $(farheap status --json | jq -r .leader) == *:7400* ]] || unclear "the other coordinator leads"

if triggered; then kill -9 $gateway; else kill -9 $leader; fi
critical() {
  curl -s 127.0.0.1:9090/api/v1/alerts |
    jq -r '.data.alerts[] | select(.state == "firing" and .labels.severity == "critical") | .labels.alertname' | grep .
}
wait_for 90 critical
healthy >/dev/null && kv write another 10 v1 && is_scraped || unclear "the pool is not healthy"
alerts=$(critical) && bug "the pool is healthy and makes heaps, but this fires: $alerts"
holds "no critical alert fires"
