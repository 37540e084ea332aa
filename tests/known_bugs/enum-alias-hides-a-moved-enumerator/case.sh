# shellcheck shell=bash
# Promise: root() throws TypeMismatch if an enumerator that both programs have changed its value.
# An enumeration has a marker, kFirstClosed, declared before the enumerator with the same value. A
# new version puts kRefunded at that value and moves kShipped up. The root opens, and a stored
# kShipped reads as kRefunded.
# Cause: only the first name of each value is seen (include/farheap/detail/enumerators.hpp:26-39,
# src/runtime/types/layout.cpp:48-58), so kShipped was never recorded. docs/types.md lists no such
# blind spot. It shows in every run. Control: the marker is declared after its enumerator.
# seconds: 30
pool 256MiB 3
if triggered; then name=first; else name=last; fi
old $name || unclear "the writer failed"
out=$(new $name) || unclear "the reader failed: $out"
[[ $out == TypeMismatch* || $out == *"reads as kShipped" ]] && holds "$out" || bug "$out"
