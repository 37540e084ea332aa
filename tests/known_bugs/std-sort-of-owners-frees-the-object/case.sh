# shellcheck shell=bash
# Promise: outside rearrange, moves of elements with owning fields "throw UsageError, and change nothing"
# (docs/containers.md says so of std::swap's three moves). This is misuse: the docs ask for rearrange().
# std::sort moves an owner out, assigns a neighbour whose field is empty over it, and throws UsageError only when it
# stores the owner again. The flushed object is freed, and its element is gone. A hand-written swap does the same.
# Cause: d7be9f3's check in ElementRef::store (include/farheap/detail/element_ref.hpp) sees only a move out of the
# same stand-in, and each `*it` makes a new one.
# It shows every time. CONTROL=1 sorts inside rearrange().
# seconds: 1
pool
out=$(prog "$(triggered && echo plain || echo rearrange)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
