# shellcheck shell=bash
# Kind: wrong answer (minor). New since 0.5.0, which loads a null.
# Promise: a bare null word is "an error if the column's other text has quotes" (csv.hpp). "If only they lack quotes
# there, `null_words_in_strings` must say which" (docs/reference/csv.md). No fault, no options.
# An export quotes all text and writes NULL bare, under a bare header. If every text has a space, as names and addresses
# do, NULL loads as the string "NULL", with no error and no note.
# Cause: quotes_are_needless (src/containers/frame/csv/text_marks.cpp) now counts quotes round any space as needed, and
# check_null_words_are_text goes by it.
# Shows every time. The control has no spaces, and is refused.
# A fix to try: Use 0.5.0's test of needless quotes for that check, or leave a note.
# seconds: 5
# timing
pool
out=$(prog "$(triggered && echo trigger || echo control)" "${server_at[@]}" 2>errors)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out $(tail -n 1 errors)" ;; esac
