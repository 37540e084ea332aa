# A forced recovery erases a version whose draft's name is used again

**Found by** an independent, model-run test.

**How it showed.** A snapshot had a published version as its draft, and the next draft had that name. `pool recover --force` removed the first, and its servers erased it when they returned.

**Cause.** A heap that no heard server held, under a doubled name, was taken for one that nobody had ever seen.

**Fix.** Its record is left out of etcd, and no server is told. It is an orphan if its servers return.

**Test.** `ForcedRecovery.KeepsAVersionWhoseDraftsNameIsUsedAgain`.

**Cost.** An operator must adopt it.
