# shellcheck shell=bash
# Promise: one corrupt copy is caught and mended; a handover loses nothing.
# A value has one flipped bit on the copy that reads do not prefer, so nothing has noticed. A
# planned move (SIGTERM, drain, rebalance, widening) always pulls from that copy, checks no
# checksum, and then drops the sound one. Both copies are now corrupt: DataLost for good, with no
# server dead and status "healthy".
# Cause: src/server/replica/walk_jobs.cpp:104 and page_merger.cpp:37 never call is_sound();
# src/coordinator/spans.cpp:96 picks the source. It shows on every run.
# seconds: 30
# timing
pool 64MiB 2
prog write || unclear "the load failed"
# Each value has one corrupt copy and one sound one. Either server may be the preferred one.
flip "${server_at[7501]}" value-even: && flip "${server_at[7502]}" value-odd: || unclear "no value could be changed"
if triggered; then
  for old in 7501 7502; do  # An orderly, rolling replacement.
    start_server $((old + 2)) 64MiB
    wait_for 30 servers_up 3 || unclear "the new server did not join"
    kill "${server_at[$old]}"
    wait_for 30 ended "${server_at[$old]}" || holds "a server with the only sound copies has not left"
    wait_for 30 servers_up 2
  done
fi
health=$(farheap status --timeout 1s | head -n 1 | tr -s ' ')
out=$(prog read) || unclear "the reader failed: $out"
[[ $out == "absent=0 lost=0 wrong=0" ]] && holds "all 40 keys read back"
bug "40 keys had one corrupt copy each, and no server failed: $out ($health)"
