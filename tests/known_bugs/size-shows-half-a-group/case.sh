# shellcheck shell=bash
# Promise: a plain reader never sees a part of a group.
# Each group erases a map's only entry and puts another. Another thread's size() gives 0, and
# empty() true.
# Cause: the counts change one entry at a time, and their readers take no pin. For OrderedMap see
# src/containers/tree/tree.cpp:264-270, and for HashMap src/runtime/groups/commit.cpp:100-116 with
# src/runtime/heap/space.cpp:212-232. It shows thousands of times a run. The control only
# overwrites.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 3) bug "$out" ;; *) unclear "$out" ;; esac
