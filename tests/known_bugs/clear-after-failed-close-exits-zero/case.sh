# shellcheck shell=bash
# Promise: writes lost untold give a message and status 74, never 0; guide.md, How a heap ends.
# close() throws Unavailable, the program then clears a large map, and returns from main. The clear
# is lost, with no message and status 0. With a put in its place, the status is 74.
# Cause: OpenHeap::has_told_of_loss (src/runtime/heap/open_heap.cpp:134) compares access counts to
# see whether the heap was used since, and Space::drop (like Space::create) counts no access. Shows
# in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && mode=clear || mode=put
ending $mode >out 2>&1 &
program=$!
wait_for 20 test -e ready || unclear "it did not start: $(cat out)"
kill -STOP "${server_at[@]}"
touch paused
wait $program
code=$?
kill -CONT "${server_at[@]}"
((code == 74)) && holds "status 74: $(cat out)"
((code == 0)) || unclear "status $code: $(cat out)"
size=$(ending size) || unclear "cannot reopen"
((size == 0)) && holds "the clear was saved"
bug "status 0 and no message ($(wc -c <out) bytes), but the clear was lost: $size entries"
