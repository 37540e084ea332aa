# shellcheck shell=bash
# Promise: a Vector's elements read as those of a std::vector do, or the code does not compile. No fault.
# `for (int item : orders[0]->items)` compiles, and reads freed memory.
# Cause: `->` gives a copy that the stand-in owns, and C++20 ends that temporary before the loop's first turn.
# Shows every time, since malloc is told to overwrite what is freed. The control names the stand-in.
# seconds: 2
pool
out=$(MALLOC_PERTURB_=165 prog "$(triggered && echo temporary || echo named)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; 139) bug "it crashed" ;; *) unclear "the program failed: $out" ;; esac
