# shellcheck shell=bash
# Kind: broken promise.
# Promise: after a crash an append shows all of its rows or none, `PoolFull` is not early, and a drop is how
# a full pool gets room. One fault: a kill.
# A program is killed near the end of a `read_csv` of 70 MB. The next one opens the frame, which has its one old row, adds
# rows with `append_row`, drops them all and flushes. The lost load's rows stay in the pool, so 60 MB of puts throw
# PoolFull in a heap that holds nothing else. A Vector, List or ListMap frees such remains when it is opened.
# Only docs/internals/dataframe-format.md:14 says that it takes a "large append".
# Cause: only a new `Appender` reads the reservation (src/containers/frame/appender.cpp:54). Opening the frame,
# an append that fits the header's tail, and `drop_rows_before` do not. The drop's sweep keeps every group beyond the end.
# Shows every time. The control cancels the load at the same row with an exception.
# A fix to try: Erase the leftovers when a frame's first handle is made.
# seconds: 15
# timing
pool 96MiB
prog "$(triggered && echo killed || echo cancelled)"
case $? in 0 | 137) ;; *) unclear "the load failed" ;; esac
out=$(prog next 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
