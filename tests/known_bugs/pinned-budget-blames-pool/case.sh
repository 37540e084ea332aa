# shellcheck shell=bash
# Promise: pinning the whole budget for 3 s throws BudgetExceeded.
# Guards pin the whole budget, and 256 threads read. Many wait the whole timeout, and then get
# Unavailable, which blames a healthy pool.
# Cause: answers that find no room are read again over the stream, a few at a time
# (start_sized_reads, src/runtime/heap/fetcher_stream.cpp), and each few wait their own 3 s in
# Engine::allocate. Those behind them reach the deadline in Fetcher::await
# (src/runtime/heap/fetcher.cpp:64). Shows in every run.
# seconds: 30
# timing
pool 512MiB 3
triggered && threads=256 || threads=4
out=$(FARHEAP_BUDGET=8MiB timeout 100 pinned $threads 16000 2>&1) || unclear "the program failed: $out"
read -r got exceeded unavailable ms <<<"$out"
healthy >/dev/null || unclear "the pool is not healthy"
saw="of $threads readers, $got read, $exceeded got BudgetExceeded and $unavailable Unavailable, within $ms ms"
((unavailable > 0)) && bug "the pool is healthy, but $saw"
holds "$saw"
