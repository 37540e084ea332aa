# shellcheck shell=bash
# Promise: groups are serializable with single plain calls, and no body sees a mixed state.
# A HashMap::clear() falls inside a group of over 64 objects. The group's writes to the entries that
# it had already pinned are discarded, and the rest are kept, so a part of the group stays for good.
# Cause: a drop makes pinned entries stale without waiting (src/runtime/heap/space_clear.cpp:104).
# The senior group keeps those pins (src/runtime/groups/open_group.cpp:276), and commit
# (commit.cpp:22) never checks them. It shows in about a quarter of the clears. The control stops
# the groups before each clear.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 3) bug "$out" ;; *) unclear "$out" ;; esac
