# shellcheck shell=bash
# Promise: fields move by exchange with no flush, and after a crash none dangles.
# Inside an update, a producer moves a job's payload to a queue. A consumer thread pops it, drops it
# and flushes, and the process crashes before the update has ended. The flushed job comes back with
# a field whose object is gone.
# Cause: end_claim (src/containers/ownership.cpp:48-58) puts a free off only for the task that made
# the move. It ignores a mark that another has open. The job is still clean, so the flush does not
# wait for it, and releases the free. It shows in every run. The control lets the update end before
# the consumer starts.
# seconds: 30
# timing
pool 256MiB 3
prog "$(triggered && echo overlap || echo after)" 2>&1
(($? == 137)) || unclear "the writer did not reach its crash"
out=$(prog read 2>&1) || unclear "$out"
[[ $out == moved || $out == payload ]] && holds "after the crash: $out"
bug "the job has its field again, and that gives: $out"
