# shellcheck shell=bash
# Promise: a store drops a cache's entry that the budget cannot hold (docs/containers.md), and flushes go on.
# No node fails. A program with a large budget stores entries of 5,750 KiB, and crashes with a temporary open. The next,
# with a budget of 8 MiB, puts a small value over one. The put returns, but every flush then throws.
# Cause: not established. The first error is a plain BudgetExceeded, and OpenCache::apply
# (src/containers/cache_core.cpp) erases the old entry only after an OversizeObject.
# CONTROL=1 has entries of 6,300 KiB.
# seconds: 8
# timing
pool
kib=$(triggered && echo 5750 || echo 6300)
FARHEAP_BUDGET=128MiB prog fill "$kib" || unclear "the load failed"
failures=$(FARHEAP_BUDGET=8MiB prog use "$kib" 2>errors) || unclear "the program failed"
((failures == 0)) && holds "every flush succeeded"
bug "$failures of 3 flushes threw, the first with: $(head -n 1 errors)"
