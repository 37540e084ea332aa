# shellcheck shell=bash
# Promise: a group's body may read plainly, and loop over a map (docs/groups.md).
# A loop over a HashMap in a body works while the map is wholly resident. Once one entry has been
# evicted, and the map has an unsaved write, it throws UsageError about a write guard that the
# caller does not hold.
# Cause: the scan calls Space::save_all (src/runtime/heap/space.cpp:155), and
# Barrier::check_may_flush (src/runtime/write_back/barrier.cpp:60) counts the open group
# (open_group.cpp:37). size() goes the same way. It shows every time. The control evicts nothing.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 3) bug "$out" ;; *) unclear "$out" ;; esac
