# shellcheck shell=bash
# Kind: loss (a flushed object is freed while a stored field owns it).
# Promise: after a crash "an object lives while any owning field names it", and "shared counts err only high"
# (docs/reference/failures.md). "Freeing twice is harmless" (include/farheap/ptr.hpp).
# Each of 4,000 sessions shares a profile with a stored user. The program frees the sessions by their plain pointers, and is killed
# in a flush, before it has cleared their map. The restart runs the same loop again. That frees some users' profiles.
# Cause (by reading): a profile's lowered count is saved with the barrier's writes. The session's erasure and the erasure of the
# profile's mark are then released together, and reach their shards in any order (Barrier::release in
# src/runtime/write_back/barrier_erasures.cpp). So the pool can have a session whose field the count does not cover, and no mark,
# against the rule in src/containers/ownership/owner_marks.hpp. OwnerMarks::before_flush can also settle a mark whose holder's
# erasure came after held_.take(), and so waits for the next barrier.
# 0.7.0 has it too. It takes a few tries. The control is killed just after the flush.
# A fix to try: Release the erasures of marks last, as the notes of groups' frees are, and settle only those marks whose changes
# closed before the barrier took its list.
# timing
# slow
pool
for try in {1..40}; do
  prog "h$try" "$(triggered && echo $((try % 20 * 700 + 500)) || echo after)" 2>run.err
  (($? == 137)) || unclear "the program failed: $(<run.err)"
  out=$(prog "h$try" restart)
  case $? in 0) ;; 10) bug "try $try: $out" ;; *) unclear "the check failed: $out" ;; esac
done
holds "no profile was lost in 40 crashes"
