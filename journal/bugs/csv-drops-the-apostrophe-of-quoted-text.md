# CSV drops the apostrophe of quoted text

**Found by** an independent, model-run test of the fixes to CSV. No release had it.

**How it showed.** Another program's `"'--force' is unknown, try again"` lost its first apostrophe, with no note.

**Cause.** In quotes, every apostrophe before a formula's first byte counted as a guard.

**Fix.** One that a later apostrophe closes is text. Where its guard would look like that, the writer puts three. Two
would not do: that is how 0.5.0 guards the quotation itself.
Nor is it a guard if the quotes have another cause: the cell needs them, or the column's name shows a program that quotes all text.

**Test.** `CsvDoubtTest.AnApostropheThatOpensAQuotationIsNoGuard`, `AnApostropheIsNoGuardIfItsQuotesHaveAnotherCause` and
`CsvRoundTripTest.EveryShortMixOfApostrophesAndFormulasReadsBack`.

**Cost.** Other programs see three apostrophes before text such as `@James' car` or `-5, or so`.

**What it leaves.** A program that quotes `"'-5"` needlessly, but not its header, writes the very file that `write_csv` writes for `-5`. Any other guard would have such a twin.
The same holds for a file of only text with no header, and for rows of nulls at a file's end, which is how spreadsheets pad. To throw would refuse the far commoner twin.
`CsvDoubtTest.KnownBugAFileIsReadAsItsCommonerTwin` has all three, and the converse, which an independent, model-run test of this fix found:
in a file from an earlier `write_csv`, a cell that needs its quotes keeps its guard unless `guard_formulas` is true. The reader of 0.5.0 kept every guard so.

**Tried and failed.** Nothing.
