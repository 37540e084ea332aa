# shellcheck shell=bash
# Promise: in a format, %f is a fraction; no load changes a cell's digits.
# With the format "%s.%f", as for a log's epoch times, 1700000000.250000 loads as 1700000000
# exactly. The format is accepted, and every fraction is dropped with no error and no note.
# Cause: %s is among the sound fields (src/containers/frame/csv/time_format.cpp:14), but
# absl::ParseTime ignores all other fields once it has seen %s. It shows in every run. The control
# gives the same time with "%F %T.%f".
# seconds: 30
pool 256MiB 3
if triggered; then out=$(prog %s.%f 1700000000.250000); else out=$(prog '%F %T.%f' '2023-11-14 22:13:20.250000'); fi ||
  unclear "it failed: $out"
[[ $out == 1700000000250000 || $out == refused ]] && holds "$out" || bug "loaded $out microseconds, expected 1700000000250000"
