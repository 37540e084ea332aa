# shellcheck shell=bash
# Kind: broken promise (a root's pointers throw NotFound after a crash).
# Promise: "No pointer that a root reaches dangles because of a crash"; ptr.hpp:46, "Remove stored pointers to it
# first ... and no crash can leave them dangling"; `clear` acts at one instant, also with the pool out of reach.
# One heap. A cache holds plain Ptrs to one object. While the servers are paused, the program calls cache.clear(), which
# returns, and then frees the object. The servers wake, and the program is killed 300 ms later. The restart has about 97%
# of the entries, and not the object.
# Cause: the clear is left to a background task (OpenCache::clear, src/containers/cache_core.cpp). Heap::flush awaits such
# clears, but the barrier that Barrier::tick starts for held frees does not (Barrier::save_heap, barrier.cpp). So it
# releases the free ahead of the erasures. By reading, a postponed clear of a HashMap of owners is the same.
# The window is as long as the sweep, so it grows with the cache. The control does not pause the servers.
# A fix to try: Let no barrier release held erasures, or finish plain_writes_, while an earlier clear is unfinished.
# seconds: 20
# timing
pool 512MiB 2
prog clear 2>said &
program=$!
wait_for 100 test -e filled || unclear "the cache was not filled: $(<said)"
triggered && kill -STOP "${server_at[@]}"
touch paused
wait_for 60 test -e freed || unclear "the clear did not return: $(<said)"
kill -CONT "${server_at[@]}"
touch resumed
wait $program
(($? == 137)) || unclear "the program did not reach its crash: $(<said)"
out=$(prog check)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the check failed: $out" ;; esac
