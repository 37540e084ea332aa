# shellcheck shell=bash
# Promise: docs/guide.md, How a heap ends. exit(0) under a write guard saves earlier writes, except under "a guard that has
# already changed an object".
# A program puts a key, takes a write guard on it, and runs `if (job->done) exit(0);`. It has changed nothing. It exits 74,
# says that it "was changing an object", and the finished put is lost.
# Cause: a WriteGuard has no const access, and each * or -> calls WritePin::bytes(), which marks a change
# (include/farheap/guards.hpp, operator*; include/farheap/pin.hpp:97). The guide may be the thing to correct.
# It shows in every run. The control exits under the same guard without reading through it.
# seconds: 20
pool 256MiB 3
if triggered; then prog read; else prog blind; fi 2>message
status=$?
keys=$(prog count) || unclear "the reader failed"
saw="status $status, with $keys of 1 keys; $(cut -c1-160 message)"
((status == 0 && keys == 1)) && holds "$saw"
bug "$saw"
