# Reads beside a migration find keys absent

**Found by** an independent, model-run test of the library and dataframes.

**How it showed.** Reads through an old handle beside `migrate_root` find keys absent, where they should throw.

**Cause.** A small container, or one with owning fields, was emptied entry by entry, and closed only afterwards.

**Fix.** Before the first entry goes, it enters the state that a closing heap's temporaries use, in which only the library's calls work. A read that finds nothing, a count and a scan's end look at that state again.

**Test.** `ReadBesideRemoval.*`. The second looks close gaps of a few instructions, and have no test of their own.

**Cost.** One more load in a write of an absent key and in a cache's hit. Not measured.

**Tried and failed.** Nothing.
