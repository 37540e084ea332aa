# shellcheck shell=bash
# Promise: csv.md: NA in a string column is text unless the column's other text has quotes; in a
# stream that is not copied, "a later cell in another form is then an error".
# The header has quotes, and the country is empty in the first 20,000 rows. Then come US and NA
# (Namibia), with no quotes. Loaded from a stream into a frame that has its schema, NA becomes null,
# with no error or note.
# Cause: src/containers/frame/csv/reader.cpp:59 keeps the first rows' guess, kQuotedText, and
# BlockParser::push (block_parser.cpp:69) never checks text against it. It shows in every run. The
# control loads the same bytes as a file.
# seconds: 30
pool 256MiB 3
{ echo '"id","country"' && seq -f '%.0f,' 100001 120000 && printf '1,US\n2,NA\n'; } >people.csv
out=$(prog "$(triggered && echo stream || echo file)" people.csv 2>&1) || unclear "$out"
[[ $out == NA || $out == refused ]] && holds "the last country: $out"
bug "the country NA loaded as $out"
