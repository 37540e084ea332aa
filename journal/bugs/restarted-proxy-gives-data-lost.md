# A restarted proxy gave DataLost

**Found by** an independent, model-run test of the core.

**How it showed.** A TCP proxy at two servers' advertised addresses restarted. Reads briefly threw `DataLost`, though both
servers were still heard, in three runs of four.

It is the same bug as [proxy-restart-gives-data-lost](proxy-restart-gives-data-lost.md), which has the cause, the fix, the
test and the cost.
