# shellcheck shell=bash
# Kind: wrong answer.
# Promise: CSV-7. "read_csv gives back the same names, types and values, or names the option that it needs", and
# guard_formulas is "false for pandas, Polars and databases. Give read_csv the same value" (docs/reference/csv.md). No fault.
# A frame has text codes, 1.10 and 1.1, under a name with a comma, and a name that ends in a space. It is written and read
# with guard_formulas = false. The codes come back as one number, and the name is trimmed, with no error and no note.
# csv.hpp hints that the guard also covers such text, but the manual's advice and promise have no such exception.
# Cause: for these the writer's only sign is the apostrophe (sign_of_text in src/frame/csv/writing_style.cpp), which false drops.
# columns_in (header.cpp) trims even a quoted name, and is_text_by_its_quotes (inference.cpp) ignores quotes under a quoted name.
# Shows every time. The control sets guard_formulas = true on both sides.
# A fix to try: Keep the spaces of a quoted name, and have the reader throw, naming `types`, or give a note, for such a column.
# timing
pool
out=$(prog "$(triggered && echo false || echo true)")
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
