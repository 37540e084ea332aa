# shellcheck shell=bash
# Kind: lost data.
# Promise: P3, "every write that ended before the call survives a crash of the process" (docs/promises.md).
# A program flushes a Vector, and later makes one `swap(v[i], v[j])`, which returns. One of the two elements is
# evicted, and then the program is killed. The restart has one value twice, and the other, which was
# flushed and never overwritten or erased, is gone. docs/reference/containers.md:56 only warns of it.
# Cause: a swap is two plain writes, each saved by itself (src/containers/sequence_swap.cpp:15).
# A Vector cannot be written in a group, so the only safe form is a rearrange(), which copies the whole vector.
# Shows every time. The control flushes after the swap.
# A fix to try: Save both halves together.
# seconds: 10
# timing
pool
prog swap "$(triggered && echo unflushed || echo flushed)"
(($? == 137)) || unclear "the program did not reach its crash"
out=$(prog check)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the check failed: $out" ;; esac
