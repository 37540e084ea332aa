# A corrupt key kept a repaired copy from taking back unsaved writes

**Found by** a model's reading of the code.

**How it showed.** Only in a test of the replicas. A fill pulled an object whose key was beyond guessing, and which was unsaved or in an unsaved
`clear`. That copy could then not be set aside, so the leader would have dropped it, and the shard with it if the other member died.

**Cause.** The fill could not tell which key's older value to keep, or had no place for a stray in a dropped table. It marked the whole copy.

**Fix.** The source restores an unsaved write's key from its tail before it sends the object. A stray that a drop has erased goes into the kept table.

**Test.** `DamagedAndUnsaved.*`.

**Cost.** A walk of the tail for each such stray. A source of 0.3 still sends it corrupt.

**Tried and failed.** Nothing.
