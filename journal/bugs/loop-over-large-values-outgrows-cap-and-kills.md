# Loop over large values outgrows cap and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A loop over a map of 20 MiB values is killed at 128 MiB, with the default budget. `get` is not.

**Cause.** A loop asks for four pages beyond the one that it holds, and a page has at least one whole value. Pages are not charged to the budget, and their number does not follow their size.

**Fix.** Only a page's arrival tells its size. So values are asked for one page at a time until four pages were small, and for good once one was large (`PageSizes`). Meanwhile pages of keys go ahead, so empty shards are still passed four at a time. Room is reserved before each large page after the first, and a large page's memory goes back to the kernel.

A container whose first four pages were small could [still get several large ones at once](large-values-after-small-ones-outgrow-cap-and-kill.md). Dropping a large page that comes early helped with values of 24 MiB, but each link still took in a whole frame.

**Test.** `ReservationsTest.AScanHoldsOneLargePage`, which counts `operator new` at two scales, one ten times the other.

**Cost.** Up to four more round trips at the start of a scan, and no reading ahead of large values. Not measured.

**Tried and failed.** The script still peaks at 116 MiB resident, of which 14 are code. Freed pages that `malloc` kept were a wrong guess: giving them back left the peak as it was. It is five copies of one value: the frame, the page, and three on the loop's own thread.
