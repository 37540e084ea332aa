# shellcheck shell=bash
# Kind: other.
# Promise: CORE-27, and "give each thread a pipeline" (include/farheap/pipeline.hpp). BudgetExceeded means that guards hold
# the budget, or that an object is too large. No fault.
# 32 threads each have a pipeline on 64 small maps, with a budget of 32 MiB, and one visit in progress. Every object is
# evicted, and visits fail with BudgetExceeded ("guards pin the whole local budget"), though nothing is guarded.
# Cause (from reading):
# the fix for pipelines-of-many-threads-use-up-the-budget bounds only the rings between two pipelines. Each pipeline's
# ring to itself, of 20 KB, is still charged with no bound (Circle::open_ring, src/runtime/pipeline/circle.cpp), even while
# it is idle, and stays charged until the map's last pipeline ends. On 8 MiB, 300 pipelines are enough.
# The control has 4 threads.
# A fix to try: Start a pipeline's own ring small, or refuse the pipeline that does not fit with an error that says so.
# timing
pool 256MiB 3
out=$(prog "$(triggered && echo 32 || echo 4)" 2>&1)
case $? in 0) holds "$out" ;; 10) bug "$out" ;; *) unclear "the program failed: $out" ;; esac
