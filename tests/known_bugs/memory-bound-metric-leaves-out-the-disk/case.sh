# shellcheck shell=bash
# Kind: wrong answer.
# metrics.md: farheap_server_memory_bound_bytes is "the bound on the whole process". server.md: "A disk adds 192 MiB".
# For a server with a data_dir, the metric is 192 MiB less than the bound that the server logs and checks. A memory limit that is
# set from the metric is then one under which the server refuses to start.
# Cause: src/server/net/metrics.cpp:75-76 gives the plan's bound alone, while src/server/server.cpp:148 adds the disk's buffers.
# Shows every time. In the control the server has no disk.
# A fix to try: Add the disk's buffers.
# timing
make_keys
disk=()
if triggered; then disk=(--data-dir disk); farheap server --init "${disk[@]}" >/dev/null; fi
start_server 7501 128MiB --metrics-listen 127.0.0.1:9750 "${disk[@]}"
scrape() { curl -sf --noproxy '*' http://127.0.0.1:9750/metrics; }
wait_for 20 scrape || unclear "no metrics"
metric=$(scrape | awk '/^farheap_server_memory_bound_bytes/ { printf "%d", $2 / 1048576 }')
logged=$(grep -oP 'in at most \K[0-9]+(?= MiB)' server-7501.log)
[[ -n $metric && -n $logged ]] || unclear "a figure is missing"
((metric == logged)) && holds "both say $metric MiB"
bug "the metric says $metric MiB, and the log $logged MiB"
