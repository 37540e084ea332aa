# shellcheck shell=bash
# Promise: the budget keeps a capped process alive; a temporary goes with its last handle.
# A loop that makes and drops a small scratch map for each query slows to a few hundred a second,
# and grows until the kernel kills it, in a healthy pool and with only one temporary ever in use.
# Cause: each dropped temporary gets a background task with its own stack, and a barrier round of
# its own (Catalog::recycle, src/runtime/heap/catalog.cpp; Barrier::flush_container). Rounds go one
# at a time, nothing paces make_temporary, and every waiting task is polled on each turn of the
# background thread (Scheduler::run_round), so a backlog slows its own draining. Shows in every run.
# seconds: 30
# timing
pool 256MiB 3
unset FARHEAP_BUDGET
triggered && rate=20000 || rate=500
capped $((128 << 20)) scratch 30 $rate >log 2>errors
code=$?
((code == 137)) && bug "killed at its 128 MiB limit with one temporary in use, after $(tail -n 1 log)"
((code == 0)) || unclear "status $code: $(cat errors)"
holds "ran to the end; $(tail -n 1 log)"
