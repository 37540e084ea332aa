# One bad page lost its sound neighbours

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** One bad page, a death and a drain lost 65 values, where five were damaged.

**Cause,** from reading. A walk reads 36 KiB at once, and tried only that same range again.

**Fix.** When such a read fails, each record is read from its own pages.

**Test.** `Flash.APageThatStaysBadCostsARepairOnlyItsOwnValues`.

**Cost.** None.
