# shellcheck shell=bash
# Promise: written all-null rows read back exactly; docs/csv.md, Writing.
# A frame of strings has a first column "Last, First", whose values all have a comma. write_csv
# writes a row of nulls as NA, and read_csv, with no options, loads that as the text "NA". There is
# no error and no note.
# Cause: the writer's sign is to quote the whole first column
# (src/containers/frame/csv/writer.cpp:104-115), but the reader looks for a cell that is quoted
# needlessly (header.cpp:18-22,60,82, inference.cpp:72), and here every one needs its quotes. It
# shows in every run. The control names the column "Name".
# seconds: 30
pool 256MiB 3
if triggered; then name="Last, First"; else name=Name; fi
out=$(prog "$name") || unclear "it failed: $out"
[[ $out == "null" ]] && holds "the null read back as null" || bug "the null read back as $out"
