# A miss that times out in a crowd blames guards

**Found by** the program simulator, with `--storms`, in 4 of its first 200 fresh seeds.

**How it showed.** 64 threads held brief guards on a budget of 8 MiB while a server was silent. A miss that reached its timeout of 300 ms threw `BudgetExceeded`, where `Unavailable` tells the program to try again.

**Cause,** seen in a debugger. `Misses::await` asks `throw_if_pinned` why it has timed out. That blamed guards if any allocation had found no room, with nothing left to save, at one look in the last 250 ms.

**Fix.** An allocation blames guards only once it has been in that state for half as long as it takes to give up.

**Test.** `BlamedGuardsTest.*`, which fails without the fix.

**Cost.** None.

**What was left.** 400 seeds then passed, but one of 100 with handovers and migrations too still threw it. With every storm given 64 threads and a timeout of 300 ms, 3 seeds of 33 did.

A log of each waiter in such a storm showed why. Read misses, which may reach further into the reserves, were served every few milliseconds. Writes waited 260 to 380 ms, with nothing left to save. So they blamed guards, though no guard lasted 150 ms, and misses that timed out on the silent server repeated that.

**The second fix.** Under a timeout below 3 s, a wait is too short to tell by itself. If another waiter got room in its latter half, it ends with `Unavailable`, and blames no guard (`Crowd`). Reads can also take turns in their reserve while guards do pin the rest, and a program would then retry for ever. So that is believed for only 3 s, across retries, unless a waiting write gets room. Longer timeouts, and objects that need a block of their own, are treated as before.

**Its tests.** `BlamedGuardsTest.ACallThatLosesAllRoomToOthersMayTryAgain`, which fails without it, and `CrowdTest.*`. All of 150 of the harsher seeds passed.

**Its cost.** One lock for each allocation that had to wait. Waiters for room still have no line, so reads can keep a write waiting.
