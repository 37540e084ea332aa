# shellcheck shell=bash
# Promise: the budget covers objects and buffers.
# One group appends 10,000 times to one index entry, of 80 KB in the end. It takes 400 MB, and the
# process is killed.
# Cause: each change of size takes a new private copy, and none is freed or counted until the group
# ends (src/runtime/groups/open_group.cpp:223-232), so memory grows with the square of the appends.
# It shows every time. The control writes the same entry once.
# seconds: 30
# timing
pool 256MiB 3
out=$(capped $((256 << 20)) prog "$(triggered && echo 1 || echo 0)" 2>&1)
case $? in 0) holds "$out" ;; 137) bug "a group that writes 240 KB was killed at a cap of 256 MiB, with a budget of 32 MiB" ;; *) unclear "$out" ;; esac
