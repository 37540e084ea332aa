# shellcheck shell=bash
# Kind: wrong answer (freed memory is read).
# Promise: ordinary C++ "gives the standard answer or does not compile" (changelog). elements.md says that a transform's
# result that is a reference "is copied instead".
# `for (std::string_view name : users | std::views::transform(&User::name))` compiles, and 0 of 100 names are right.
# The same loop straight over a Vector<std::string> is refused.
# 0.5.0: has it too. Shows every time. The control takes a std::string.
# Cause: CopyOfResult (include/farheap/detail/element_results.hpp) returns a bare constant string, which ends before the body.
# A fix to try: Return IteratorCopy of the field, so that a string or collection comes as a CopiedRange.
# seconds: 5
pool
out=$(prog "$(triggered && echo view || echo string)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
