# shellcheck shell=bash
# Promise: text that is written comes back unchanged; spaces round a string are kept.
# A string column holds "NA" and "NA " (with a space, as from a CHAR(3) field). After write_csv and
# read_csv, the second is null, with no error and no note.
# Cause: the writer quotes a null word only if it is exact
# (src/containers/frame/csv/writer.cpp:42-47), and the reader trims before it compares
# (cells.cpp:105). The quoted "NA" makes the column look like one of R's. It shows in every run, if
# the column's other text is all quoted. The control pads with "_".
# seconds: 30
pool 256MiB 3
if triggered; then text="NA "; else text=NA_; fi
out=$(prog "$text") || unclear "it failed: $out"
[[ $out == "\"$text\"" ]] && holds "it read back unchanged" || bug "\"$text\" read back as $out"
