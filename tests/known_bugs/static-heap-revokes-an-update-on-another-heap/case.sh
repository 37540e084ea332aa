# shellcheck shell=bash
# Kind: crash and lost data. New since 0.5.0, where it holds.
# Promise: returning from `main` flushes, and static destructors may still use the heap. No fault.
# A program has two static heaps, and a static worker that is joined before its heap ends. `main` returns while the worker
# is in a slow update of a Vector's element. The destructor of the other heap gives that update up. It throws Unavailable
# in the worker, the process aborts, and every write to the first heap since its last flush is lost.
# Cause: `flush_or_report` calls `revoke_stuck_calls()` in any destructor during an exit (api/process_heaps.cpp), and that
# revokes calls on every heap (api/exit_gates.cpp). The worker's gate is open, so `show_to` throws and does not wait
# (src/containers/sequence_elements.cpp:77).
# Shows every time. The control closes the other heap before `main` returns.
# A fix to try: revoke only the calls on the heap that is being flushed.
# timing
pool
prog "$(triggered && echo trigger || echo control)" 2>errors
status=$?
value=$(prog read) || unclear "the reader failed"
[[ $status == 0 && $value == 7 ]] || bug "status $status, and the put of 7 reads as $value: $(tail -n 1 errors)"
holds "status 0, value 7"
