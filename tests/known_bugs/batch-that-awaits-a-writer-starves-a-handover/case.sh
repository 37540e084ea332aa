# shellcheck shell=bash
# Kind: a handover never ends, so `take_over` would fence a sound owner. New since 0.5.0, where it holds.
# Promise: a handover lets the calls in progress end, and fails only if one stays for `wait_for_owner`.
# The owner repeats an `update_chunks` that takes a fraction of a second. Its callback waits for a task that writes to a
# temporary. The new process gets HeapInUse after 30 s.
# Cause: the call is inside the gate, but its task is another `Caller`, and waits outside (HeapGate::admits). So the gate
# never drains. Each try is called off, and the next meets the same.
# Shows every time. In the control the callback makes the write itself.
# A fix to try: let a task pass if the caller that spawned it is inside. For threads and mutexes, let outsiders through
# while the gate fails to drain, and stop only those who have been inside and come back.
# seconds: 35
# timing
pool
prog "$(triggered && echo trigger || echo control)" 2>errors &
wait_for 20 test -e serving || unclear "the old process did not start: $(<errors)"
start=$SECONDS
prog new
case $? in 0) holds "handed over in $((SECONDS - start)) s" ;; 10) bug "HeapInUse after $((SECONDS - start)) s" ;; *) unclear "it failed" ;; esac
