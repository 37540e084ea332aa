# shellcheck shell=bash
# Promise: PROC-3 (exit(0) flushes).
# A program puts a value of 8 KiB, takes a write guard on it, and runs `if (job->done) exit(0);`. It exits 74, says that it
# "was changing an object", and the finished put is lost.
# Cause: nothing tells a read through `*guard` from a write, and only a value of up to 4 KiB is copied first so that the exit
# can restore it (PinTable::keep_old_value).
# It shows in every run. The control exits under the same guard without reading through it.
# seconds: 20
pool 256MiB 3
if triggered; then prog read; else prog blind; fi 2>message
status=$?
keys=$(prog count) || unclear "the reader failed"
saw="status $status, with $keys of 1 keys; $(cut -c1-160 message)"
((status == 0 && keys == 1)) && holds "$saw"
bug "$saw"
