# shellcheck shell=bash
# Promise: PROC-3 (returning from main flushes).
# A static object holds a heap, a map and a write guard. The program puts 1,000 keys and returns from main. It ends with
# SIGSEGV in the guard's destructor, before any flush, and the puts are lost.
# Cause: exit deletes the thread's Scheduler and its PinTable before static objects (src/base/per_thread.hpp:16).
# Space::end_write (src/runtime/heap/space_change.cpp:333) then uses the freed table.
# It shows in every run. The control has the same object as a local variable of main.
# seconds: 20
# timing
pool 256MiB 3
if triggered; then timeout 8 prog static; else timeout 8 prog local; fi
status=$?
keys=$(prog count) || unclear "the reader failed"
((status == 0 && keys == 1000)) && holds "status 0, with all 1000 keys"
bug "status $status, with $keys of 1000 keys"
