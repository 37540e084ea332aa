# shellcheck shell=bash
# Kind: other (a miss takes 8 to 10 s).
# Promise: B6 and CORE-17 (under one failure, or another after the repair has ended, a miss takes under 5 s), CORE-19 (one
# corrupt copy is mended unseen), PUBP-1 (failover and repair work for a published heap as for any).
# A server dies, the repair ends, and the pool is healthy. Values then go bad on one server. A published heap's reader
# waits for them until 10 s after the failover, though the new copy is complete and sound. A new reader gets them at once.
# With FAULT=pause the first server is only paused, with the same result.
# Cause: the leader sends a reader nothing unasked, so it keeps the record from the repair's start until its next renewal
# (src/client/reader_lease.cpp, ReaderLease::advance). ShardRequests::pursue (src/client/shard_requests.cpp) takes that
# record's word that the corrupt copy is the only complete one, and waits for a newer record without asking for one.
# The control waits 11 s before the values go bad, so that the reader has renewed its lease.
# A fix to try: set record_is_stale whenever a request waits because every complete copy is shunned.
# timing
make_keys; start_etcd; start_coordinator 7400 --shards 4
for port in 7501 7502 7503; do start_server $port 256MiB; done
wait_for 30 farheap pool init && wait_for 30 servers_up 3 || unclear "the pool did not start"
table publish && wait_for 30 healthy || unclear "nothing was published"
read -r a b < <(farheap heap show rates@1 | grep '^0 ' | grep -oE '127.0.0.1:75[0-9]+' | cut -d: -f2 | xargs)
table read >answers & reader=$!
wait_for 10 grep -q open answers || unclear "the reader did not start"
rules "between=server-* and=server-* delay=30ms"  # So that the repair takes a second or two.
if [[ ${FAULT:-} == pause ]]; then
  kill -STOP "${server_at[$a]}"; sleep 3.5; kill -CONT "${server_at[$a]}"
else
  { kill -9 "${server_at[$a]}"; wait "${server_at[$a]}"; } 2>/dev/null
  start_server "$a" 256MiB; sleep 0.5
fi
wait_for 30 healthy && ! farheap heap show rates@1 | grep -qE 'filling|ousted' || unclear "the repair did not end"
rules
triggered || sleep 11
flip "${server_at[$b]}" marked: || unclear "nothing could be changed"
touch go; wait $reader || unclear "the reader failed: $(tail -n 1 answers)"
answer=$(tail -n 1 answers)
again=$(table read | tail -n 1)
[[ $answer == "lost=0 wrong=0 longest="[0-4]" s"* ]] && holds "the reader got every value: $answer"
bug "with one corrupt copy in a healthy pool, a reader got: $answer; a new reader: $again"
