# Loop over large values outgrows cap and kills

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A loop over a map of 20 MiB values is killed at 128 MiB, with the default budget. `get` is not.

**Cause,** from reading. A loop asks for four pages beyond the one that it holds (src/runtime/heap/scan.cpp:13, 82-85), and a page has at least one whole value. Pages are not charged to the budget, and their number does not follow their size.

**Fix.** None yet. One to try: Charge pages, and ask for fewer when they are large.

**Test.** `tests/known_bugs/loop-over-large-values-outgrows-cap-and-kills`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
