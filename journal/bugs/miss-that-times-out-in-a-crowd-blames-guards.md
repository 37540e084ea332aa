# A miss that times out in a crowd blames guards

**Found by** the program simulator, with `--storms`, in 4 of its first 200 fresh seeds.

**How it showed.** 64 threads held brief guards on a budget of 8 MiB while a server was silent. A miss that reached its timeout of 300 ms threw `BudgetExceeded`, where `Unavailable` tells the program to try again.

**Cause,** seen in a debugger. `Misses::await` asks `throw_if_pinned` why it has timed out. That blamed guards if any allocation had found no room, with nothing left to save, at one look in the last 250 ms.

**Fix.** An allocation blames guards only once it has been in that state for half as long as it takes to give up.

**Test.** `BlamedGuardsTest.*`, which fails without the fix.

**Cost.** None.

**What is left.** 400 seeds then passed, but one of 100 with handovers and migrations too still threw it. From reading, 64 guards can pin all 64 segments of that budget, and a miss can lose each one that comes free to newer callers. Waiters for room have no line. That is open.
