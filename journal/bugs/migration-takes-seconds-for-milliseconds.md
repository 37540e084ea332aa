# Migration takes seconds for milliseconds

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** A migration that names the old type with another unit of time is accepted, and reads seconds as milliseconds.

**Cause.** A migration let any class that is known by its name have another.

**Fix.** A name with only standard types in it must stay the same, and so must the units of a time on the program's own clock.

**Test.** `StricterLayouts.AMigrationTakesNoStandardTypeForAnother`.

**Cost.** None.

**Tried and failed.** Two more rules were rejected unbuilt. To try `New` before a renamed `Old` would skip the manual's recipe for a changed key order, where both fit. To refuse a gap in the versions would break programs that number them by date. So a skipped step that kept the layout is still not noticed.
