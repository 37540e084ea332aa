# shellcheck shell=bash
# Promises: CORE-25, B7. No fault.
# A loop that changes an element's string of 1 KB, and reads it with `->` through one named stand-in,
# is killed at a cap of 128 MiB.
# Cause: LentCopies (include/farheap/detail/lent_copies.hpp) keeps each version whose strings or
# containers differ from the last, since the caller may still refer to them.
# Shows every time. The control reads with load().
# seconds: 3
pool 256MiB 3
capped $((128 << 20)) prog "$(triggered && echo arrow || echo load)"
case $? in 0) holds "it fits" ;; 137) bug "it was killed at its cap" ;; *) unclear "the program failed" ;; esac
