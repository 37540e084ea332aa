# Large values after small ones outgrew the cap and killed

**Found by** a model-run check of [the fix for loops over large values](loop-over-large-values-outgrows-cap-and-kills.md).

**How it showed.** A map of small values had one of 32 MiB in each of its last eight shards. A loop or a clone was killed at a limit of 96 MiB.

**Cause.** After four small pages a reader asks for several at once, and no request can bound its reply.

**Fix.** A server ends a page before a value over 1 MiB, unless the page starts at its hash. The reader takes a short page as a warning, and asks for the next only when it is due. No message changed, so either side may be of 0.5.

**Test.** `ReservationsTest.LargeValuesAfterSmallOnesComeOneAtATime`.

**Cost.** Up to two more round trips for a large value that follows small ones. Servers of 0.5 give no warning, and nor does a page that is full just before the value.

**Tried and failed.** Nothing.
