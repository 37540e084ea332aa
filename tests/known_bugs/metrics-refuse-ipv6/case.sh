# shellcheck shell=bash
# Promise: a node started with `--metrics-listen HOST:PORT` serves metrics. Every other address may be IPv6.
# With an IPv6 address for metrics, no node starts.
# Cause: src/transport/metrics_port.hpp passes the address to civetweb, which Debian 12 seems to build without IPv6.
# Shows every time with that library, and is skipped with one that has IPv6. The control uses 127.0.0.1.
# seconds: 2
ip -6 address show lo | grep -q ::1 || unclear "this machine has no IPv6"
address=127.0.0.1:9400
triggered && address='[::1]:9400'
make_keys
start_etcd
start_coordinator 7400 --metrics-listen "$address"
serves() { curl -sfg --noproxy '*' "http://$address/metrics" >/dev/null; }
refuses() { grep -q IPv6 coordinator-7400.log; }
wait_for 10 eval 'serves || refuses' || unclear "it neither served nor refused: $(tail -n 1 coordinator-7400.log)"
refuses && bug "$(tail -n 1 coordinator-7400.log)"
triggered && unclear "this civetweb has IPv6"
holds "metrics are served at $address"
