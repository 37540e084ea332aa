# shellcheck shell=bash
# Kind: crash or hang.
# Promise: after a power cut "nothing saved is lost", and calls throw Unavailable only until a shard's servers return
# (reference/failures.md, With disks).
# A small server that is 80% full loses power 2 s before its larger twin and four programs, which were overwriting their
# values. Both return with sound disks. The small one's copies stay unchecked for good, and those heaps do not open.
# Cause: to pass, a copy must merge its twin's unsaved tail (src/server/replica/copy_check.cpp:76-98), and keep the old
# values too (src/server/replica/shard_copy.cpp:420-426). A merge that lacks room is only tried again
# (src/server/replica/comparer.cpp:169-172), and just an owner could shorten the tail.
# Shows every time. In the control the overwrites are saved before the power is cut.
# A fix to try: Refill such a copy, or let a new owner level without it.
# seconds: 63
# timing
trap '{ kill -9 "${server_at[@]}"; wait "${server_at[@]}"; rm -r d750?; } 2>/dev/null' EXIT
serve() { start_server 7501 256MiB --data-dir d7501; start_server 7502 1GiB --data-dir d7502; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502; do farheap server --init --data-dir d$port; done
serve
wait_for 30 servers_up 2 || unclear "the pool did not start"
programs=()
for heap in a b c d; do
  FARHEAP_BUDGET=4GiB rewrite "$heap" 5000 &
  programs+=($!)
  wait_for 20 rm loaded || unclear "the load failed"
done
triggered && kill -STOP "${server_at[7501]}"
touch go; sleep 2
{ kill -9 "${programs[@]}" "${server_at[@]}"; wait "${programs[@]}" "${server_at[@]}"; } 2>/dev/null

serve; sleep 1; wait_for 30 healthy
for heap in a b c d; do
  out=$(keys check $heap 5000 . 10000) || bug "45 s after both returned: ${out%%;*}; $(farheap status | head -n 1)"
done
holds "every heap opens and is whole"
