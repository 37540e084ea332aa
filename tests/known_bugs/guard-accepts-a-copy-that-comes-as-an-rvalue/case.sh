# shellcheck shell=bash
# Kind: broken promise.
# Promise: "Under a write guard, = and assign throw UsageError for a copy that could not be stored", and a copy stays one "even through
# std::move" (docs/reference/owning-pointers.md). No fault.
# `*guard = Job{2, other.payload}` is accepted, so that two values own one unique object. Only a later flush throws UnseenFailure.
# Cause: the move assignment does not call check_assignment (include/farheap/detail/ownership.hpp:66). The control names the new value.
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in
  0) holds "$out" ;;
  10) bug "$out" ;;
  *) unclear "the program failed: $out" ;;
esac
