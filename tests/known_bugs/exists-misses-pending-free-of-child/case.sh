# shellcheck shell=bash
# Promise: containers.md: "flush(), exists(), owners() and for_each_object wait for" background
# frees.
# An erased entry owns a remote node, which owns a resident one. After the erase, exists() is true
# for the resident node, and a moment later it is false, with no write in between.
# Cause: object_exists (src/runtime/api/ptr.cpp:113) waits only if the object is remote or is itself
# in the list, and not if its owner is. It shows in every run, with 5 ms to the servers. The control
# leaves the owner resident.
# seconds: 30
# timing
pool 256MiB 3
rules "round_trip=5ms"
sleep 0.1
out=$(prog "$(triggered && echo evict || echo keep)" 2>&1) || unclear "$out"
[[ $out == "0 0" ]] && holds "exists() was false at once"
[[ $out == "1 0" ]] && bug "exists() was true after the erase, and false after a flush"
unclear "$out"
