# shellcheck shell=bash
# Kind: broken promise.
# Promise: "No pointer that a root reaches dangles because of a crash" (docs/promises.md), with no condition. Only a
# comment on Ptr::free asks for the pointer to be removed first.
# A program frees 500 objects, and a moment later erases their keys from a root, as code with `delete` does. It is killed
# after both, when it has no dangling pointer. After the restart the root has pointers to the freed objects.
# Cause: a free is saved in the background after earlier writes, and does not wait for the program's next flush
# (include/farheap/ptr.hpp:54, src/runtime/write_back/barrier.cpp:481-500).
# Shows every time, once the moment is a few tenths of a second. The control erases the keys, and then frees the objects.
# A fix to try: Hold frees until the next flush.
# seconds: 10
# timing
pool
order=$(triggered && echo free-first || echo erase-first)
for pause in 0 100 200 400 800 1600; do
  prog "h$pause" "$order" $pause 2>errors
  (($? == 137)) || unclear "the program failed: $(<errors)"
  dangling=$(prog "h$pause" check 2>&1) || unclear "the restart failed: $dangling"
  ((dangling == 0)) || bug "with $pause ms between the frees and the erasures, $dangling pointers in the root throw NotFound"
done
holds "no pointer dangled after 6 crashes"
