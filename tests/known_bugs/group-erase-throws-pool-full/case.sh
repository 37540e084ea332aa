# shellcheck shell=bash
# Promise: frees work in a full pool.
# An OrderedMap is used as a queue, as docs/groups.md suggests. Once the pool is full, group.erase
# of its first entry throws PoolFull however often it is tried, so the consumer can never free any
# room.
# Cause: the erasure merges leaves in the caller's group (src/containers/tree/tree_editor.cpp:84),
# and the merge keeps the left node (:148-150), which must grow, and so needs credit. A plain erase
# swallows that error. It shows every time. The control erases without groups.
# seconds: 30
# timing
pool 32MiB 3
out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 3) bug "$out" ;; *) unclear "$out" ;; esac
