# shellcheck shell=bash
# Kind: crash or hang.
# Promises: "a call on one element is atomic" (docs/reference/containers.md), and an update "locks its object" and "may use
# other objects" (docs/guides/porting.md). No page says that elements share a lock. No fault.
# One thread swaps two new elements of a vector inside an update of a counter. Another updates a third element, and reads the
# counter there. They have no element in common, yet both stand still for the timeout, and one throws Unavailable.
# It takes a third element in the same chunk as one of the two, new or flushed. Unpacked elements and lists are not affected.
# Cause: an update of a packed element holds the whole stage or chunk, which publish_position and try_swap_packed
# (src/containers/sequence/sequence_swap.cpp) need.
# Shows every time. In the control, the third element is in another chunk.
# A fix to try: Run the callback on a copy, under a lease of the one element, as update_chunks does.
# timing
pool
out=$(prog "$(triggered && echo 29999 || echo 9000)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
