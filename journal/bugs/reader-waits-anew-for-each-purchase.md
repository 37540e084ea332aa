# A reader waits anew for each purchase of credit

**Open.** Found by [the program simulator](../release-check-0.7-program-seeds.md), in the trace of a seed that failed for [another reason](guarded-write-has-no-reserve.md). By reading, 0.6.0 has it too.

**How it shows.** In a full pool, a `ListMap::append` held its list's head and bought credit twice. The first purchase was granted after about 455 ms, and the second gave up after 460 ms more.
A `for_each` of that list waited 857 ms for the append to throw, where the manual says 450 ms. Its answer was right, and the append changed nothing.

**Cause.** `HeapCredit::buy` has a `GuardedWait` of its own, so the 450 ms count from the start of each purchase, and not from the reader's arrival.

**Why it stays open.** It was found after the release's code was frozen. The time could be kept with the caller's write pins. That would make the error come more often in a pool that is only slow to grant.

**Test.** `LargeOverdraft.KnownBugKeepsAReaderAsLongAgainForEachPurchase`. It catches the first purchase's error, since a grant just within the 450 ms cannot be forced on a real clock.
