# Pinned budget blames pool

**Found by** an independent, model-run test of the runtime.

**How it showed.** Guards pin the whole budget, and 256 threads read. Many wait the whole timeout, and then get
Unavailable, which blames a healthy pool.

**Cause**, with lines as in 0.3.0: answers that find no room are read again over the stream, a few at a time
(start_sized_reads, src/runtime/heap/fetcher_stream.cpp), and each few wait their own 3 s in Engine::allocate. Those
behind them reach the deadline in Fetcher::await (src/runtime/heap/fetcher.cpp:64).

**Fix.** A read that stood in line while another found the budget pinned counts its 3 s from when it was asked for, so
the whole line is told together. A miss that reaches its timeout while an allocation is waiting for guards throws
`BudgetExceeded` too.

**Test.** `LocalLimits.ReadsThatStandInLineForAPinnedBudgetAreEachToldSo`.

**Cost.** None.

**Tried and failed.** Nothing.
