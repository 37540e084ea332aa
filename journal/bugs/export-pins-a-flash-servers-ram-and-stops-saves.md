# An export pinned RAM and stopped saves

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** Beside a slow export, an owner overwrote its values and added small ones. Ten seconds of work had not ended after 100 s.

**Cause,** from reading. The old values that a snapshot keeps counted as able to spill, but no walk came to their tables.

**Fix.** A copy's walk ends with its snapshots' tables.

**Test.** `ShortMemory.WhatASnapshotKeepsSpillsToo`.

**Cost.** None.

**Rejected on paper.** Ending the export when RAM is short: it would fail in a pool that is an eighth full.
