# shellcheck shell=bash
# Kind: broken promise. New since 0.5.0, which holds.
# Promise: a group "waits until the map has been read, and throws `Unavailable` if that outlasts the heap's timeout"
# (docs/reference/agents.md). No fault; a delay of 500 ms stands in for a large map.
# A query of a map starts every 0.7 s. No query comes near the timeout, but a group on one local key never gets a
# turn, and throws `Unavailable` on a healthy pool.
# Cause: a new read gives way to a waiting group for only 1 s (kLongestGivingWay in src/runtime/catalog/whole_reads.cpp).
# Queries that overlap by more than that leave no gap.
# The control starts one every 7 s.
# A fix to try: Give way for as long as the group is in Turn::await, and bound only the time in which its body runs again.
# timing
pool
export FARHEAP_BUDGET=512MiB
out=$(prog "$(triggered && echo trigger || echo control)" "${server_at[@]}" 2>errors)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out $(tail -n 1 errors)" ;; esac
