# shellcheck shell=bash
# Promises: containers.md, Sorting: sort() "borrows an eighth of the local budget"; CORE-25, B7. No fault.
# A Vector of 32 MB, whose elements each have a std::set of 100 ints, is sorted under a cap of 128 MiB
# with a budget of 64. The program is killed. With the default budget, that shrinks to 12 MiB and sort()
# throws BudgetExceeded. Maps, lists and vectors of short strings grow likewise.
# Cause: MergeSort::decode (include/farheap/detail/merge_sort.hpp) counts an element at its stored size,
# but holds it decoded, which here is twelve times that. So a run takes more than the whole budget.
# Shows every time. The control holds the same numbers in a std::vector.
# seconds: 10
pool 512MiB 3
export FARHEAP_BUDGET=64MiB
capped $((128 << 20)) prog "$(triggered && echo set || echo vector)"
case $? in 0) holds "it fits" ;; 137) bug "it was killed at its cap" ;; *) unclear "the program failed" ;; esac
