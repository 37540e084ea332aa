# shellcheck shell=bash
# Promise: with one server left, reads of what it holds work.
# A map is flushed, and never written again. One server of two dies, and the program makes one
# unrelated object. get() works, but size() and every loop over the map throw Unavailable until a
# second server joins.
# Cause: a flush does not clear the map's mark of unsaved writes, so Space::save_all
# (src/runtime/heap/space.cpp:158) runs a barrier, which waits for all that the heap has queued
# (src/runtime/write_back/barrier.cpp:178). It shows in every run. CONTROL=1 makes no object.
# seconds: 30
# timing
pool 256MiB 2
arguments=()
triggered && arguments=(make)
prog "${arguments[@]}" >out 2>&1 &
program=$!
wait_for 30 test -e loaded || unclear "no load: $(<out)"
kill -9 "${server_at[7501]}"
touch go
wait $program || unclear "the program failed: $(tail -n 1 out)"
[[ -s out ]] || holds "the saved map reads in full with one server left"
bug "$(<out)yet the live server holds the whole map"
