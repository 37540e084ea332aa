# shellcheck shell=bash
# Kind: broken promise.
# Promise: once the queries that began before a drop have ended, the next drop, append or flush frees the rows
# (docs/reference/dataframe.md, Dropping old rows). No fault.
# No row that is dropped from a join's result is freed while its handle lives, even one that was appended later.
# So a window of 2.4 MB that starts as a join fills a pool of 250 MB.
# Cause: the join keeps a snapshot of its result (src/containers/frame/deferred_join.cpp:96), which counts as a running
# query and holds back every later drop (src/containers/frame/frame_state.cpp:62).
# Shows every time. The control calls collect() on the join.
# A fix to try: Keep it only for joins that wait for it.
# seconds: 9
pool 128MiB
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
