# shellcheck shell=bash
# Promise: PROC-3 (exit(0) flushes), and include/farheap/pin.hpp (a write pin does not exclude its holder's own read pins).
# A program puts 1,000 keys and calls exit(0) under a read guard. A static object's destructor, or an atexit handler, then
# puts the guarded key. The process hangs for ever, past its timeout, and once it is killed all 1,000 puts are lost.
# Cause: exit ends the thread's Scheduler first, and PinTable::abandon_writes (src/runtime/memory/pin_table.cpp:121) skips
# read pins. The destructor gets a second Scheduler (src/base/per_thread.hpp), and waits for the reader as for another thread.
# It shows in every run. The control exits under a write guard in place of the read guard.
# seconds: 20
pool 256MiB 3
if triggered; then timeout 8 prog read; else timeout 8 prog write; fi
status=$?
keys=$(prog count) || unclear "the reader failed"
((status == 0 && keys == 1000)) && holds "status 0, with all 1000 keys"
bug "status $status (124 is a hang), with $keys of 1000 keys"
