# A migration took seconds for milliseconds on a program's own clock

**Found by** an independent, model-run test of the fixes to stored types.

**How it showed.** `Old` with a `time_point<MyClock, milliseconds>` was accepted over stored seconds.

**Cause.** [The check of standard types](migration-takes-seconds-for-milliseconds.md) passed over one that named a type of the program's.

**Fix.** It compares the unit there too.

**Test.** `StricterLayouts.*`.

**Cost.** None.

**Tried and failed.** Nothing.
