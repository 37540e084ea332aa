# shellcheck shell=bash
# Promise: under one failure a miss takes at most 5 s; reads work though all local objects are
# dirty.
# One server of two dies, and the program's writes fill its budget of 64 MiB. A saved value of 1
# MiB, which the other server holds, then cannot be read until saving resumes: get() throws
# Unavailable at the timeout.
# Cause: the reserve for misses is a 256th of the budget, or four segments
# (src/runtime/memory/log.cpp:48), and dirty objects may take all the rest. A larger value waits for
# room in src/runtime/heap/fetcher_stream.cpp:79. It shows in every run. CONTROL=1 reads a value of
# 100 KiB.
# seconds: 30
# timing
export FARHEAP_BUDGET=64MiB
pool 512MiB 2
bytes=$((100 << 10))
triggered && bytes=$((1 << 20))
prog $bytes >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
kill -9 "${server_at[7501]}"
touch go
wait $program || unclear "the program failed: $(tail -n 1 out)"
[[ $(<out) == read ]] && holds "the value reads back with one server left"
bug "with one server dead, a miss fails: $(<out)"
