# The room for a header's mirrors was sold twice

**Found by** `ProgramSimulator.SeedsFrom201`, with GCC 12.

**How it showed.** Seed 230 fills a pool of two servers beside a dataframe, and the heap then takes 1.1% more than the pool's limit. With only full pools and frames, 22 of 2,371 seeds did the like, by up to 2.5%.

**Cause.** The payment for a frame's mirrors became a deposit before the header was written. Any saving settles deposits, and a refusal of the header's own credit starts one. So the same credit then bought the header, or another object, and the mirrors went unpaid. Roots had the same fault.

**Fix.** `Mirrors::pay` returns a payment, which becomes a deposit only after the write.

One more of those seeds threw `Unavailable` with no fault: a short append waited for credit with the header pinned, and a reader hurried it. It now lets go of the header to wait, and so does a drop of rows.

**Test.** `PaidMirrors.*`. Seed 230 is back in its range.

**Cost.** None known.

**Tried and failed.** The crash just before it was the first suspect, and had no part in it.
