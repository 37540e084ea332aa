# shellcheck shell=bash
# Kind: other (a stated bound is 10 s short).
# Promise: PUB-5 ("been silent for 60 s. ... A reader that is paused or cut off from the leader for longer loses its version").
# A reader is paused for 53 s, and its version is removed. It gets Fenced.
# Cause: ReaderLeases::tick (src/coordinator/state/reader_leases.cpp) counts the 60 s from the last renewal, and renewals are
# 10 s apart (RenewLease in src/protocol/published_heap.hpp). So only pauses of under 50 s are safe.
# The control makes the same pause just after the opening, and not 9 s later.
# timing
pool 256MiB 3
prog build || unclear "the first version could not be built"
prog read "$(triggered && echo 9 || echo 0)" >reader.log &
reader=$!
wait_for 20 grep -q '^State:.*stopped' /proc/$reader/status || unclear "the reader did not start"
paused=$SECONDS
prog build &
sleep 53
kill -CONT $reader
((SECONDS - paused < 58)) || unclear "the pause was too long"
wait $reader && holds "after a pause of 53 s it reads $(cat reader.log)"
grep -q "has been removed" reader.log && bug "after a pause of 53 s: $(cat reader.log)"
unclear "$(cat reader.log)"
