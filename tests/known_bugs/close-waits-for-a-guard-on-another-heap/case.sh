# shellcheck shell=bash
# Kind: a stall, and a call that worked now fails. New since 0.5.0, where it holds.
# Promise: a close or a handover waits only for writes to its own heap (docs/reference/process.md, handover.md). No fault.
# A process has 65 heaps open, and a thread holds a write guard on the 64th. `close()` of the 65th, which nobody uses,
# waits out the timeout and throws Unavailable. A handover drains in the same way.
# Cause: from the 64th on, gates share one bit (src/runtime/interface/heap_gate.cpp:14).
# Shows every time. The control opens 63 heaps.
# A fix to try: have a caller keep a small list of the gates that it is inside, for those that have no bit of their own.
# seconds: 12
# timing
pool 2GiB
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10 | 134) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
