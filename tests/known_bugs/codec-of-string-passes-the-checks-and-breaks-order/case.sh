# shellcheck shell=bash
# Kind: wrong answer.
# Promise: any type may have a Codec, which takes precedence. A root notices a change of its types, and
# an OrderedMap's keys are in `operator<` order. No fault.
# A new build gives `std::string` a Codec, here one that puts a length in front. A HashMap<int, std::string> of the old
# build opens, and "hello" reads as "ello". In a new OrderedMap<std::string, int>, `range("a", "b")` misses "apple".
# Cause: two tests for `std::string` come before the test for a Codec: in the root's tag (include/farheap/codec.hpp:115),
# and in the comparison of stored keys (include/farheap/ordered_map.hpp:153).
# Shows every time. The control's second build has no Codec.
# A fix to try: Add `&& !HasCodec<T>` to both, or refuse a Codec for `std::string` when compiling.
# seconds: 13
# timing
pool
builds prog -DCODEC=0 && prog store || unclear "the first build failed"
if triggered; then builds prog -DCODEC=1 || holds "refused: $(grep -m 1 error prog.errors)"; fi
out=$(prog 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
