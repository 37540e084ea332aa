# CSV drops the apostrophe of quoted text

**Found by** an independent, model-run test of the fixes to CSV. No release had it.

**How it showed.** Another program's `"'--force' is unknown, try again"` lost its first apostrophe, with no note.

**Cause.** In quotes, every apostrophe before a formula's first byte counted as a guard.

**Fix.** One that a later apostrophe closes is text. Where its guard would look like that, the writer puts three. Two
would not do: that is how 0.5.0 guards the quotation itself.

**Test.** `CsvDoubtTest.AnApostropheThatOpensAQuotationIsNoGuard` and
`CsvRoundTripTest.EveryShortMixOfApostrophesAndFormulasReadsBack`.

**Cost.** Other programs see three apostrophes before text such as `@James' car`. Their `"'-5"`, which nothing closes,
cannot be told from a guarded cell, and still loses its apostrophe unless `guard_formulas` is false.

**Tried and failed.** Nothing.
