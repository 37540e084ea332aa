# shellcheck shell=bash disable=SC2154
# Promise: finishing a group undoes no later save (P3), and a heap becomes format 4 when it needs a record that 0.3 would misread.
# A program crashes while it saves a group, and two of three servers die. A program of 0.3.0 then overwrites the group's sound
# keys and closes the heap. The next open by this release puts the crashed group's older values back.
# Cause: if piece 0's own shard is lost, 0.3.0 sees no journal and erases nothing, so the twin is still whole after its writes.
# The heap has format 4, but 0.3.0 still opens some, probably those whose format record is lost too.
# It shows in a few of the heaps. It needs PREV_PREFIX, an installed 0.3.0.
# CONTROL=1 makes the overwrites with this release. It also holds if the program that crashes is of 0.3.0.
# seconds: 20
# timing
[[ -n ${PREV_PREFIX:-} ]] || unclear "needs PREV_PREFIX, an installed 0.3.0"
read -ra flags < <(PKG_CONFIG_PATH=$PREV_PREFIX/lib/pkgconfig pkg-config --cflags --libs farheap)
g++ -std=c++20 "$CASE/prog.cpp" "${flags[@]}" -o old-prog || unclear "it does not compile with 0.3.0"
export FARHEAP_BUDGET=256MiB
pool 512MiB 3
rules round_trip=20ms  # So that a journal is mostly in the pool.
prog groups || unclear "the writer failed"
rules
kill -9 "${server_at[7501]}" "${server_at[7502]}"
start_server 7504
start_server 7505
sleep 4
if triggered; then ./old-prog overwrite; else prog overwrite; fi >flushed
prog read >found
[[ -s flushed && -s found ]] || unclear "nothing could be written or read"
undone=$(awk 'NR == FNR { flushed[$1]; next } $1 in flushed && $2 != -1' flushed found | tee undone | wc -l)
((undone == 0)) && holds "all $(wc -l <flushed) flushed writes are there"
bug "$undone of $(wc -l <flushed) flushed writes, in $(cut -d: -f1 undone | sort -u | wc -l) heaps, went back to a crashed group's value"
