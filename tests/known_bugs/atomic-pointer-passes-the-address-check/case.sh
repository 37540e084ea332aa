# shellcheck shell=bash
# Kind: wrong answer.
# Promise: "a type with a pointer, reference, string_view, span or iterator in it does not compile"
# (docs/reference/types.md). No fault.
# A root's struct has a `std::atomic<const Plan*>`. It compiles with no vouching and works, and the next process gets the
# old process's address. Following that would crash, or read other memory.
# Cause: a class that cannot be moved is never probed for addresses (include/farheap/detail/addresses.hpp, `shows_address`),
# and a standard class is not opaque unless it wraps a class of the program's (`kWrapsProgramsType` in storable.hpp).
# Shows every time. The control has a plain pointer, and is refused by the compiler.
# A fix to try: Judge `std::atomic<T>` by its `T`, for addresses and for the layout of what a `Ptr` in it leads to.
# seconds: 8
# timing
pool
if ! builds prog "-DFIELD=$(triggered && echo 'std::atomic<const Plan*>' || echo 'const Plan*')"; then
  grep -q 'raw pointer\|static assertion' prog.errors && holds "the type was refused" || unclear "$(grep -m 1 error prog.errors)"
fi
prog store || unclear "the first run failed"
out=$(prog 2>&1)
case $? in 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
