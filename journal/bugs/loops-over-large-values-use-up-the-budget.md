# Loops over large values use up the budget

**Found by** an independent, model-run test of release 0.7.0. What follows is its account. Causes are from reading, unless it says otherwise.

**How it showed.** Several loops over large values crawl, and other threads get a false `BudgetExceeded`.

**Promise.** CORE-27, CORE-9 and B8. A budget of 32 MiB takes objects of up to 28, and BudgetExceeded means a larger object, or that
guards pin the budget. A loop holds no guard. No fault.
Four threads loop over a map with values of 6 MiB. Each loop slows to one value in 3 s. For as long as they last, another thread's
gets and puts of 1 KB wait 3 s and throw "guards pin the whole local budget", though no guard is held. So do those of any other
heap in the runtime.

**Cause,** from reading. Scan::receive (src/runtime/heap/scan.cpp) calls Engine::reserve_for_page for each large page.
That charges twice the page, up to half of the budget, with no bound on the sum of all scans. Engine::reserve_for_read
(src/runtime/engine.cpp) charges first, and then waits 3 s for room that the other scans' charges make impossible. It keeps the
charge while it waits, and while the pool is silent.
The control lets the same threads loop one at a time.

**A fix to try.** Let large pages take turns for one share of the budget, and charge only once a page's turn has come.

**Fix.** None yet.

**Test.** `tests/known_bugs/loops-over-large-values-use-up-the-budget`, which is expected to fail.
