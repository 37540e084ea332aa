# shellcheck shell=bash
# Promise: PROC-3 (exit(0) flushes).
# A program with a budget of 32 MiB changes a value of 9 MiB through a write guard, at once takes another, and calls exit(0) under
# that. It exits 74, says that it "was changing an object", and the finished change is lost.
# Cause: the budget has no room for a copy of the value, the outbox is still full of the one before, and a local write may not wait
# (Space::keep_old_value).
# It shows in every run. The control has a value of 1 MiB.
# seconds: 20
pool 256MiB 3
rules round_trip=50ms
prog "$(triggered && echo 9 || echo 1)" 2>message
status=$?
first=$(prog read) || unclear "the reader failed"
saw="status $status, and the value starts with $first; $(cut -c1-160 message)"
[[ $status/$first == 0/b ]] && holds "$saw"
bug "$saw"
