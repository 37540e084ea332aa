# shellcheck shell=bash
# Promise: a process reads its own latest write.
# A put that begins after another thread's clear() has returned is silently lost, even through a
# flush, if its thread still holds a READ guard on that key from before the clear. (The guide says
# that what a guard changes is cleared too, but this guard changes nothing, and the put is a later
# call of its own.)
# Cause: try_pin lets a new write lock the stale entry because the caller holds it
# (src/runtime/heap/space_pin.cpp:37), and the outbox discards copies of stale entries
# (src/runtime/write_back/outbox.cpp, append). Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
triggered && guard=held || guard=released
out=$(timeout 20 refill $guard 2>&1) || unclear "the program failed: $out"
[[ $out == 77 ]] && holds "read 77"
bug "put(5, 77) began after clear() had returned, and was flushed, but the key reads as absent ($out)"
