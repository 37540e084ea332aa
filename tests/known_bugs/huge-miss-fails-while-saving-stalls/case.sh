# shellcheck shell=bash
# Promise: under one failure a miss takes at most 5 s; reads work though all local objects are
# dirty.
# One server of two dies, and the program's writes fill its budget of 64 MiB. A saved value of 16
# MiB, which the other server holds, then cannot be read until saving resumes: get() throws
# Unavailable at the timeout.
# Cause: unsaved objects cannot be dropped, and a miss and its two buffers may pass the budget by
# only an eighth (Log::reserve_bytes). It shows in every run. CONTROL=1 reads a value of 2 MiB.
# seconds: 30
# timing
export FARHEAP_BUDGET=64MiB
pool 512MiB 2
bytes=$((2 << 20))
triggered && bytes=$((16 << 20))
prog $bytes >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
kill -9 "${server_at[7501]}"
touch go
wait $program || unclear "the program failed: $(tail -n 1 out)"
[[ $(<out) == read ]] && holds "the value reads back with one server left"
bug "with one server dead, a miss fails: $(<out)"
