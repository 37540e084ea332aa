# shellcheck shell=bash
# Promise: an update that throws leaves the old value; nothing is freed if it throws.
# Inside an update, a producer moves a job's payload to a queue, and then throws, as it would with
# PoolFull. A consumer thread has popped and dropped it meanwhile. The job keeps its field, whose
# flushed object is freed. There is no crash.
# Cause: end_claim (src/containers/ownership.cpp:48-58) puts a free off only for the task that made
# the move. The object is put in doubt when the update ends (open_claims.cpp:94), which is too late.
# It shows in every run. The control starts the consumer after the update has thrown.
# seconds: 30
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo overlap || echo after)" 2>&1) || unclear "$out"
[[ $out == payload ]] && holds "the job still has its payload"
bug "after the update threw, the job's field gives: $out"
