# shellcheck shell=bash
# Kind: other (saving all but stops for minutes, in plain use).
# Promise: under heavy writing, dirty objects do not pile up and block the program (B8). No limit on the number
# of heaps is documented.
# Two servers with disks hold 4,000 empty, closed heaps. Another heap is then overwritten. After its first gigabyte its
# saves fall from over 100 MB a second to 5, for minutes, and a flush of 20 MB takes up to 17 s. There is no fault.
# Cause, from the code and the files: the log's oldest segment can go only once each copy that it names has a checkpoint.
# Each of 256,000 empty copies gets a synced file of its own, about 1,800 a second (Log::claim_checkpoint, src/server/disk/
# log_cutting.cpp). Meanwhile Log::is_backlogged refuses writes whenever one of those files is on its way.
# The case compares the rate with that before the heaps were made. The control makes 40 heaps.
# It needs 3 GB of memory, 6 GB of disk and two minutes.
# A fix to try: write small copies' state into the new segment, or many into one file.
# timing
# limit: 500
# slow
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; rm -r d750?; } 2>/dev/null' EXIT
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do
  farheap server --init --data-dir d$port >/dev/null
  start_server $port 2GiB --data-dir d$port
done
wait_for 30 started_with 2 || unclear "the pool did not start"
read -r before _ < <(prog write 5 10) || unclear "the first writer failed"
FARHEAP_BUDGET=256MiB prog heaps "$(triggered && echo 4000 || echo 40)" || unclear "the heaps were not made"
read -r after flush < <(prog write 30 20) || unclear "the second writer failed"
saw="the writer saved $before MB a second before the heaps were made, and $after after; its longest flush took $flush s"
((after * 6 >= before)) || bug "$saw"
holds "$saw"
