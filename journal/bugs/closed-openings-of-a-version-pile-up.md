# Closed openings of a version pile up

**Found by** an independent, model-run test of the fixes for 0.8.

**How it showed.** A reader reloaded one version again and again, each time with other options. Each reload kept 8 descriptors, and opens failed after about 130. No release had this.

**Cause.** A closed opening that has served pointers is [kept](closing-a-second-opening-of-a-version-fails-reads-of-the-first.md) until the version's last one closes. With other options the pointers pass to the heir, which is kept in its turn.

**Fix.** When the pointers pass on, every kept opening ends but the one that had them last.

**Test.** `Readers.ThatReloadWithOtherOptionsKeepOneClosedOpening`.

**Cost.** A read by pointer that outlasts two such reloads throws `UsageError`, as one that outlasted a single close did in 0.7.
