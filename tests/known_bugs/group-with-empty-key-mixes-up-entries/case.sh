# shellcheck shell=bash
# Promise: groups are serializable with plain calls.
# A group puts an empty value under the empty key, and then a large value under another, for which
# it waits for credit. Meanwhile another thread puts a longer value under the empty key. The group
# then gives one key the other's room.
# Cause: gather_headroom (src/runtime/groups/commit.cpp:83) matches a headroom to its member by the
# address of the key, and an empty key with an empty value has the address of the next. The entry is
# lost, or the process dies. The control's first key is "a".
# seconds: 30
# timing
pool 256MiB 3
rules "round_trip=100ms"
key=a
triggered && key=
out=$(prog "$key" 2>&1)
code=$?
((code == 0)) && holds "$out"
((code == 1 || code > 128)) && bug "status $code: $out"
unclear "$out"
