# shellcheck shell=bash
# Kind: slow, with no promise broken. From scylladb/scylladb 1634: an insertion that has to evict takes far longer than the others.
# A full cache, four times the budget, has had all of its entries read. containers.md says that "at most 1,024 in a row" go to the back
# of the line. But one put applies up to 16 waiting puts, and each fetches and rewrites 1,024 entries, so it takes hundreds of misses' time.
# Cause: kMostSparedInARow (src/containers/second_chance.cpp:35) bounds each drop, and not each call (pending_puts.cpp:49).
# Shows every time. In the control no entry has been read.
# timing
pool 1GiB 3
rules round_trip=200us
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
