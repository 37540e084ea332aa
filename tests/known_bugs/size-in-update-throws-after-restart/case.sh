# shellcheck shell=bash
# Promise: guide.md, HashMap. size(), empty() and loops "save the map's own writes first", so a guard
# on another container should not matter.
# No fault. `stats.update(key, [&](auto& n) { n = users.size(); })` works in the program's first run,
# and throws UsageError in its second, or once one entry of `users` has been evicted. It is another map
# than the one being written. Loops, empty() and the clear() of a map with owning fields do the same.
# Cause: Space::save_all() (src/runtime/heap/space.cpp) starts a barrier, which refuses any caller with
# a write pin. A wholly resident map, or one with nothing unsaved, skips it, so tests pass.
# Shows every time. The control's second run uses a new heap.
# seconds: 3
pool 256MiB 3
out=$(prog first) || unclear "the first run failed: $out"
out=$(prog "$(triggered && echo first || echo second)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
