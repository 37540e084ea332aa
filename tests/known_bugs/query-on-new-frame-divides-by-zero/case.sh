# shellcheck shell=bash
# Promise: a query answers, or throws an Error.
# A root frame that has had no append yet has no columns. with_column("id", row_number()) on it is
# accepted, and size() is 0, but head, to_batch, collect, sort, join and write_csv then kill the
# process with SIGFPE. Its unflushed writes go with it.
# Cause: part_bytes divides by the number of stored columns, which is 0
# (src/containers/frame/row_scan.cpp:29). It shows in every run. The control gives the empty frame a
# schema.
# seconds: 30
pool 256MiB 3
if triggered; then out=$(prog bare); else out=$(prog typed); fi
status=$?
((status > 128)) && bug "head() on the empty frame killed the process with SIG$(kill -l $status)"
((status == 0)) && holds "$out" || unclear "status $status: $out"
