# shellcheck shell=bash
# Kind: broken promise.
# Promise: drop_rows_before "fetches only the block of rows that it cuts" (docs/reference/dataframe.md). No fault.
# If rows have over 1 MiB of text, it fetches every row that it drops, and appends wait meanwhile.
# Cause: a drop runs a query to add up the lengths of the dropped text (src/containers/frame/drop_rows.cpp:37, 115), and
# servers decline objects of over 1 MiB (src/agents/query_agent.cpp:84).
# Shows every time. The control has as much text, in rows of 512 KiB.
# A fix to try: Skip what is declined.
# seconds: 13
pool
out=$(prog "$(triggered && echo trigger || echo control)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
