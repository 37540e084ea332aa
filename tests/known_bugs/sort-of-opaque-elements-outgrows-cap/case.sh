# shellcheck shell=bash
# Promises: containers.md, Sorting: sort() "borrows an eighth of the local budget". No fault.
# A Vector of 32 MB, whose elements have a Codec and a private std::set of 100 ints, is sorted under a cap of 128 MiB
# with a budget of 64. The program is killed.
# Cause: held_bytes (include/farheap/detail/held_bytes.hpp) cannot see into the class, so the sort counts it at its
# stored size, but holds it decoded, which here is twelve times that.
# Shows every time. The control has the same set as a public member.
# seconds: 10
pool 512MiB 3
export FARHEAP_BUDGET=64MiB
capped $((128 << 20)) prog "$(triggered && echo private || echo public)"
case $? in 0) holds "it fits" ;; 137) bug "it was killed at its cap" ;; *) unclear "the program failed" ;; esac
