# shellcheck shell=bash
# Promise: a load appends every row, or throws InvalidArgument; errors derive from Error.
# read_csv of a sound stream on which exceptions(failbit | badbit) is set, as is usual to catch a
# failed open, always throws std::ios_base::failure ("basic_ios::clear: iostream error"), and loads
# nothing.
# Cause: the last istream::read is short, which sets failbit
# (src/containers/frame/csv/csv_source.cpp:25). It shows in every run. The control sets only badbit.
# seconds: 30
pool 256MiB 3
printf 'id,fare\n1,7.5\n2,9\n' >trips.csv
if triggered; then out=$(prog failbit); else out=$(prog badbit); fi || unclear "it failed: $out"
[[ $out == "2 rows" ]] && holds "$out" || bug "$out"
