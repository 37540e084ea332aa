# Many loops over a map outgrow cap and kill

**Found by** an independent, model-run test of the library.

**How it showed.** 64 tasks each looped over one map of 500 B values, and the process was killed at a limit of 96 MiB.

**Cause.** Each loop held a page and asked for four more. Small pages were neither charged nor bounded.

**Fix.** All pages of a runtime come out of one `BufferShare`: 4 MiB, and a sixteenth of the budget, which is charged. `PageKeeper` decides as a page arrives, since only that tells its size. With no room, a page that was read ahead is dropped. One that is due is cut to 16 KiB, and the loop asks again from the hash at the cut. Nothing is read ahead while half of the share is used.

Two designs were rejected on paper. A loop that waited for room could wait for ever for an idle iterator. One that threw `BudgetExceeded` would break programs that run well with no memory limit.

**Test.** `ReservationsTest.LoopsShareTheRoomForTheirPages`, which failed without the fix. It also checks that a loop whose pages are all cut gives each entry once.

**Cost.** A loop beyond the share receives up to 16 times the bytes that it uses, or about 30 times for the smallest objects. Not timed.
