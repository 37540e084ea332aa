# shellcheck shell=bash
# Kind: crash or hang. With no disks it amounts to loss, since no command can reach the heaps again.
# Promise: a coordinator's restart or a new leader is only a pause (OPS-1, OPS-2), a flushed heap can be reattached (B3),
# and a pool that cannot take more says PoolFull (B4). No limit on the number of heaps is documented.
# Two healthy servers, under 60% full, hold 2,600 empty heaps of 1,024 shards. With the default 64 shards that is about
# 40,000 heaps, by computation. The coordinator is stopped and started. Neither server ever joins again: the pool stays WAITING, no heap
# opens, none can be removed, and the status advises `pool recover --force`, which gives up every heap.
# Cause: a link's first heartbeat lists every copy (Reporter::full_heartbeat, src/server/replica/reporter.cpp), and the
# coordinator hangs up on a frame over kMaxMessageBytes, 16 MiB (src/coordinator/io/service.cpp). Nothing logs the size.
# Later heartbeats carry only changes, so the pool grows past the limit unseen. That is inferred from the code, and from
# the threshold: 2,000 heaps pass and 2,400 fail, where 7 bytes a copy would reach 16 MiB at 2,340.
# The control has 1,900 heaps. It needs 14 GB of memory, 2 GB of disk and about three minutes.
# A fix to try: send the first heartbeat in parts, and until then refuse a heap that would pass the limit.
# timing
# limit: 900
# slow
make_keys; start_etcd; start_coordinator 7400 --shards 1024
start_server 7501 10GiB; start_server 7502 10GiB
wait_for 30 started_with 2 || unclear "the pool did not start"
FARHEAP_BUDGET=256MiB heaps make "$(triggered && echo 2600 || echo 1900)" 2>make.log ||
  { grep -q PoolFull make.log || unclear "the heaps were not made: $(tail -n 1 make.log)"; }
heaps read 30 && farheap status >before || unclear "the pool is not healthy before the restart"
kill "${coordinator_at[7400]}"; wait "${coordinator_at[7400]}"
start_coordinator 7400 --shards 1024
out=$(heaps read 90)
case $? in
  0) holds "the heap opens after the restart" ;;
  10) bug "the servers have redialled $(cat server-*.log | grep -c 'linked to') times, and $out" ;;
  *) unclear "the program failed: $out" ;;
esac
