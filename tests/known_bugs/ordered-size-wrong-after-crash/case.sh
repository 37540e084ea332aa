# shellcheck shell=bash
# Promise: after any crash the map is valid, and size() is right.
# A flush runs while a writer is off its core at the end of an insertion or erasure, and the process
# then crashes. size() is then off by one for good: the count passes for exact, so nothing recounts
# it.
# Cause: the Checkpoint::Change ends before the leaf's pin does (src/containers/tree/tree.cpp:197,
# 212, 248 against :83), so the flush saves the new count and erases the mark while the leaf is not
# yet dirty. It shows about once in 70 such crashes, and so in nearly every run. The control lets
# the writer finish before the flush.
# seconds: 30
# timing
pool 256MiB 3
for round in {1..400}; do
  out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
  case $? in 137) ;; 3) break ;; *) unclear "$out" ;; esac
done 2>/dev/null
[[ -z $out ]] && holds "size() was right after $round crashes"
bug "after crash $((round - 1)): $out; after a clean close: $(prog 0 2>&1)"
