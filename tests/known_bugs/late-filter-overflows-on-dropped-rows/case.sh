# shellcheck shell=bash
# Promise: only an integer that overflows throws.
# A view's 64th filter drops the one large value, and its 65th multiplies what is left. The query
# throws an overflow for the row that was dropped.
# Cause: Binder::add_filter (src/containers/frame/binder.cpp:63) joins each further filter to the
# 64th with &&, which evaluates both sides for every row. It shows in every run. The control has one
# filter fewer.
# seconds: 30
pool 256MiB 3
out=$(prog "$(triggered && echo 63 || echo 62)" 2>&1) || unclear "$out"
[[ $out == 1 ]] && holds "one row passed"
bug "$out"
