# shellcheck shell=bash
# Promise: none in so many words, but on a healthy pool a push should wait only for the updates that are under way.
# One thread keeps updating a Vector's last element, 5 ms each time, and another pushes. The push stalls until a flush runs.
# Cause: lock_with_resident (src/containers/at_hand.hpp) polls for a pin on the last chunk, and misses the gaps between
# updates. leave_gap_for_flush (src/containers/sequence_elements.cpp) leaves a longer gap only for a flush.
# CONTROL=1 leaves 2 ms between updates.
# seconds: 8
# timing
pool
gap_us=0
triggered || gap_us=2000
said=$(prog $gap_us) && holds "no push stalled"
[[ -n $said ]] || unclear "the program failed"
bug "$said"
