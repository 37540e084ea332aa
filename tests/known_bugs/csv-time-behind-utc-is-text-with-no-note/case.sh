# shellcheck shell=bash
# Kind: broken promise (minor). New since 0.5.0, which holds.
# Promise: "Where a file could mean two things, the load keeps the text and leaves a note, or throws. Both give the line
# and the option that settles it" (docs/reference/csv.md). No fault.
# A column of times such as 2023-01-19 14:30-05:00 was a timestamp and is now text, as the manual says. But there is no
# note, the changelog's upgrade table has no row for it, and the format "%Y-%m-%d %H:%M%z" does not settle it.
# Cause: may_be_range (src/containers/frame/timestamp_text.cpp) makes the cell plain text, so the inference sees no doubt.
# Shows every time. The control has +05:00.
# A fix to try: Give such cells a reading of their own, which leaves a note and which `types` can settle.
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" "${server_at[@]}" 2>errors)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out $(tail -n 1 errors)" ;; esac
