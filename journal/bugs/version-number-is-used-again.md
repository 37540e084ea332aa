# A version's number is used again

**Found by** a model-run reading of the documents.

**How it showed.** After the current version was removed, the next had its number, so `rates@7` named two tables. Shown only among model servers.

**Cause.** The next number came from the versions that existed.

**Fix.** It also exceeds the last that was removed, whose record is kept for good.

**Test.** `Versions.ANumberIsNeverUsedAgain`.

**Cost.** One small record for each public name. Removals are not rebuilt when etcd is lost, so a number can still be used again after that.
