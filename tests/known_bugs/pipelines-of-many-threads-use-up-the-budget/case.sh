# shellcheck shell=bash
# Kind: broken promise.
# Promise: use a pipeline "on each thread" (docs/guides/pipelines.md). BudgetExceeded means that "guards hold the whole
# budget, or an object is too large for it" (docs/reference/library.md). No fault.
# 64 threads each have a pipeline on 4 maps of 1,000 numbers, with a budget of 32 MiB, and 16 visits in progress.
# Within seconds every object is evicted, and visits fail with BudgetExceeded, though nothing is guarded.
# Cause: each pair of a map's pipelines that has ever passed a visit gets a ring of 15 KB, which is charged to the
# budget with no bound, and kept until the last of them ends (src/runtime/pipeline/circle.cpp:50-54, 66-74). The
# keepers change as threads come and go (src/runtime/partitions/roster.cpp:111), so a map can take 64 x 64 rings, 58 MiB.
# Shows every time. The control has 4 threads.
# A fix to try: Bound rings to a share of the budget. Past it, run visits at home.
# seconds: 11
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo 64 || echo 4)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
