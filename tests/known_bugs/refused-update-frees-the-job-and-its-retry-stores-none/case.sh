# shellcheck shell=bash
# Kind: lost data.
# Promise: "An rvalue that a container stores is left with null fields. One that it refuses keeps them" (docs/reference/owning-pointers.md).
# The callback makes the move here, so that may not cover it, but this program was right on 0.5.0.
# An update's callback does `slot.payload = std::move(job.payload)`, and the update then throws PoolFull. The flushed payload is freed, and
# the repeated update stores a null field.
# Cause: the moved field was the claim's only holder, so undo() releases it (src/containers/value_change.cpp:237). The control copies the field.
# timing
pool 128MiB
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in
  0) holds "$out" ;;
  10) bug "$out" ;;
  *) unclear "the program failed: $out" ;;
esac
