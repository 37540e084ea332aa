# shellcheck shell=bash
# Kind: broken promise.
# Promise: PoolFull means that the pool is full (P4), and the cure is to "add servers" (operating/operations.md).
# Two servers are 54% full, and a third of half their size is started. The pool's limit falls by over half, at once and with no warning,
# and every tenant's allocations throw PoolFull.
# Cause: the headroom for three servers applies as soon as one joins (src/coordinator/space.cpp:286-292). That for a third rack waits
# until the pool is within it (space.cpp:313). Shows every time. In the control the third is as large as the others.
# A fix to try: Apply it once the pool is within it, as for racks.
# seconds: 11
# timing
pool 128MiB 2
fill h 60 || unclear "the load failed"
sleep 1
space() { farheap status | grep -o '[0-9.]* MiB of.*%)'; }
before=$(space)
start_server 7503 "$(triggered && echo 64MiB || echo 128MiB)"
wait_for 30 servers_up 3 || holds "the server was not let in"
sleep 3
out=$(fill h 2) && holds "the heap still grows"
bug "a new server took the pool from $before to $(space), and allocation throws ${out%%:*}"
