# shellcheck shell=bash
# Kind: broken promise (a silent leak).
# Promise: what a stored value owns is freed when it is erased.
# One heap is a clone (by reading, a restored backup is the same, for ever). Inside an update of one of its values that has
# an owning field, the program erases entries of a second, ordinary heap, which own objects of that second heap. No field
# crosses heaps. All 100 objects stay allocated.
# 0.5.0: holds. This is a regression from 977bed98. Shows every time. The control uses the original for the clone.
# Cause: OpenClaims::leave_until_holders_are_saved (src/containers/open_claims.cpp) clears every release of a heap if ANY
# holder among the caller's open writes is a copy, and not only those that the copy gave up. `mark` makes the same test.
# A fix to try: Decide for each claim, when its own value gives it up.
# Also seen: after a pop, take, exchange or migration in a clone, the ORIGINAL never frees those foreign objects either,
# since they are put in doubt. That is safe, but the manual says only that the clone frees none.
# seconds: 6
pool
prog original >/dev/null && farheap heap clone original copy || unclear "no clone was made"
out=$(prog "$(triggered && echo copy || echo original)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
