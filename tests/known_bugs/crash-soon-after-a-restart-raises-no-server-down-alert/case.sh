# shellcheck shell=bash
# Kind: other (an alert that never fires).
# Promise: each alert fires on its condition (OPS-15). FarheapServerDown: "has stopped without being drained".
# A server with a disk is restarted in good order, as in an upgrade, and rejoins. Then it crashes and stays down, as a bad
# build might. The alert is not raised for 15 minutes from the restart. The leader drops a dead server that holds nothing after
# ten, and it then never is. FarheapNodeUnreachable still comes after five, if the server is one of Prometheus's targets.
# Cause: packaging/alerts.yml leaves out a server whose farheap_pool_server_draining was 1 at any time in the last 15 minutes.
# A clean stop sets that (add_server, src/coordinator/io/metrics.cpp), and a server with a disk keeps its ID. By reading, so
# does a drain that was cancelled.
# The control leaves out the restart.
# timing
# limit: 240
# slow
disk_server() { [[ -d disk-$1 ]] || farheap server --init --data-dir "disk-$1" >/dev/null; start_server "$1" 256MiB --data-dir "disk-$1"; }
end() { kill -9 "$@"; wait "$@" 2>/dev/null; }
command -v prometheus >/dev/null || unclear "it needs prometheus"
make_keys; start_etcd; start_coordinator 7400 --metrics-listen 127.0.0.1:9740
for port in 7501 7502 7503 7504; do disk_server $port; done
wait_for 30 started_with 4 || unclear "the pool did not start"
kv write orders 2000 v1 || unclear "no load"
cat >prometheus.yml <<END
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [$PREFIX/share/farheap/alerts.yml]
scrape_configs: [{job_name: farheap, static_configs: [{targets: ["127.0.0.1:9740"]}]}]
END
prometheus --config.file prometheus.yml --storage.tsdb.path series --web.listen-address 127.0.0.1:9090 2>prometheus.log &
is_scraped() { curl -s '127.0.0.1:9090/api/v1/query?query=farheap_pool_server_up' | grep -q 7501; }
wait_for 60 is_scraped || unclear "Prometheus did not start"

if triggered; then
  kill "${server_at[7501]}"; wait "${server_at[7501]}"
  sleep 3; disk_server 7501
  wait_for 30 servers_up 4 && wait_for 30 healthy || unclear "the server did not return"
fi
sleep 5
end "${server_at[7501]}"
fires() { curl -s 127.0.0.1:9090/api/v1/alerts | jq -r '.data.alerts[] | select(.state == "firing") | .labels.alertname' | grep -q FarheapServerDown; }
wait_for 100 fires && holds "FarheapServerDown fires"
is_scraped || unclear "Prometheus has stopped"
bug "100 s after the crash FarheapServerDown has not fired, and the server is $(farheap status --json | jq -r '.servers[0].state')"
