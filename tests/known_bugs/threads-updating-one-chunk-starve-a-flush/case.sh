# shellcheck shell=bash
# Promise: on a healthy pool, a flush times out only if "one guard or update has held it up" for the timeout
# (docs/promises.md). Here no update lasts over 50 ms, nothing is pushed meanwhile, and no node fails.
# Three threads keep updating their own elements near a Vector's end, and flush() throws Unavailable.
# Cause: leave_gap_for_flush (src/containers/sequence_elements.cpp) holds back only a thread that is starting an
# update. The others are waiting for the stage's lock or the chunk's pin already, and take it in the flush's place.
# CONTROL=1 has one thread.
# seconds: 8
# timing
pool
said=$(prog "$(triggered && echo 3 || echo 1)") && holds "every flush succeeded"
[[ -n $said ]] || unclear "the program failed"
bug "a flush threw Unavailable after 2 s that saw $said end"
