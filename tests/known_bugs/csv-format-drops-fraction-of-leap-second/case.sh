# shellcheck shell=bash
# Promise: a cell that does not fit is an error.
# With a format, 23:59:60.5 loads as the next midnight, and its fraction is dropped. With no format
# it is refused.
# Cause: absl::ParseTime (src/containers/frame/csv/time_format.cpp:48) normalises second 60, and
# clears the fraction. It shows in every run. The control has second 59.
# seconds: 30
pool 256MiB 3
second=59
triggered && second=60
out=$(printf 'at\n31/12/2016 23:59:%s.5\n' $second | prog 2>&1) || unclear "$out"
[[ $out == refused || $out == *.500000 ]] && holds "$out"
bug "23:59:$second.5 loaded as $out"
