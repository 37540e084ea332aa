# An owner believed in a loss that it could disprove

**Found by** the simulator, in two seeds of about 80,000.

**How it showed.** Both members died while the owner was paused, and a replaced server had a whole copy. The owner threw `DataLost` until the leader
had heard that it had saved nothing. And a new heap whose servers died before its first open had ended stayed lost, though it had never held anything.

**Cause.** The leader waits only 2 s for the owner's word, and the owner obeyed the record at once. A first owner vouched only for the epochs that it had seen.

**Fix.** Reads and saves in a lost shard wait while the owner has news of it for the leader, who answers only after the record that follows. A first
owner vouches for every epoch.

**Test.** `LastCopy.IsNoLossToAnOwnerThatSleptThroughTheLeadersQuestion` and `LastCopy.OfAHeapWhoseFirstOpenHasNotEndedIsNoLoss`.

**Cost.** A true `DataLost` can come one transaction later. If the last coordinator dies just then, that shard is `Unavailable` until one leads.

**Tried and failed.** Nothing.
