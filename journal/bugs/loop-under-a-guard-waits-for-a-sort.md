# A loop under a guard waits for a sort that needs it

**Found by** a model that read the code. No release had it.

**How it showed.** One thread holds a write guard and begins a loop. Another's `sort` reads that object in its comparison. The loop throws `Unavailable` at the timeout.

**Cause.** A loop waits while elements move, and the last merge moved them as it compared.

**Fix.** The last merge goes to the undo copy, which is then copied into place. Runs are freed as they are read, so that needs little more room.

**Test.** `PassBesideSortTest.MayHoldAGuardThatTheComparisonNeeds`.

**Cost.** One more pass for a sort of over an eighth of the budget. Not measured.

**Tried and failed.** Nothing. **It stays open for `rearrange`** (`KnownBugOfPasses`), whose callback runs while elements move. The loop would have to read the undo copy, which was not built.
