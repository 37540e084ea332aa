# shellcheck shell=bash
# Kind: broken promise.
# Promise: `Unavailable` means that the pool could not be reached in time (docs/reference/library.md). No fault.
# Two threads run their opening's first queries that need temporaries, while a late destructor outlasts the
# timeout. One waits for the process to end, as it should. The other throws `Unavailable`, and blames the pool.
# Cause: Catalog::reserve_ids waits at the exit's gate while it holds the lock of the IDs
# (src/runtime/catalog/catalog.cpp:178-184), and the wait for that lock has the timeout.
# Shows every time. The control has one thread.
# A fix to try: Enter the gate before taking that lock.
# seconds: 8
pool
prog fill || unclear "the fill failed"
out=$(timeout -s KILL 60 prog "$(triggered && echo two || echo one)" 2>&1) || unclear "the program failed: $out"
[[ $out == *Unavailable:* ]] && bug "$out"
holds "no call threw"
