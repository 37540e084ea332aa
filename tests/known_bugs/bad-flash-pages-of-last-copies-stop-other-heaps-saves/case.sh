# shellcheck shell=bash disable=SC2154  # pool.sh sets server_at.
# Kind: other (a sound heap cannot save for minutes, in a pool that says healthy). It takes two faults, and loses nothing.
# Promise: none in so many words. The salvage was chosen over waiting because "one bad page would stop every heap's writes on that
# server" (journal/bugs/checkpoint-leaves-out-an-unreadable-value.md), whose cost names only the search.
# 24 pages of one server's flash cannot be read, and its twin dies for good. The repair ends. Another heap's loads then throw
# Unavailable, again and again, though data_dir has every value and a search for them takes under a second.
# Cause, from the server's log: each damaged copy gets its own 30 tries before its search (src/server/disk/unread_values.*), and
# the next copy's tries start only after that. The log cannot be cut meanwhile, so all writes wait about 32 s for each such shard.
# The control has no bad page. It needs root and FUSE.
# A fix to try: search at once when writes are waiting, or when another copy on this server has already needed a search.
# timing
# slow
# limit: 240
serve() { start_server "$1" 256MiB --memory 32MiB --flash-file "flash$1" --data-dir "d$1"; }
make_keys; start_etcd; start_coordinator
for port in 7501 7502 7503; do
  drive flash$port && farheap server --init --data-dir d$port >/dev/null 2>&1 || unclear "cannot make a drive"
  serve $port
done
wait_for 30 farheap pool init && wait_for 30 servers_up 3 || unclear "the pool did not start"
keys put h 80000 1000 || unclear "the load failed"
sleep 1
twin=$(farheap heap show h | awk '$NF == "127.0.0.1:7501" { sub(/.*:/, "", $(NF - 1)); print $(NF - 1); exit }')
if triggered; then
  for mib in {1..24}; do echo "reads fail $((mib << 20)) $(((mib << 20) + 4095))"; done >flash7501.faults
fi
{ kill -9 "${server_at[$twin]}"; wait "${server_at[$twin]}"; } 2>/dev/null
sleep 1; farheap server forget "127.0.0.1:$twin"
sleep 15; keys check h 80000 1000
for round in {1..25}; do
  out=$(keys put other 10000 1000 "$round") && continue
  grep -q "its checkpoint waits" server-7501.log || unclear "load $round failed for another reason: $out"
  bug "$(farheap status | head -n 1 | tr -s ' '); load $round of another heap: $out"
done
holds "25 loads of another heap were saved"
