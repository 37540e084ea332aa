# A version's number is used again

**Found by** a model-run reading of the documents.

**How it showed.** After the current version was removed, the next had its number, so `rates@7` named two tables. Shown only among model servers.

**Cause.** The next number came from the versions that existed.

**Fix.** It also exceeds the last that was removed, whose record is kept for good.

**Test.** `Versions.ANumberIsNeverUsedAgain`.

**Cost.** One small record for each public name.

## After etcd goes back

No recovery rebuilds a removal, and the roll's digest does not count removed heaps. So a number was still used again once etcd had lost its removal.
Each roll now carries the highest number that was removed while it was current, and a recovery numbers new versions above it. `Versions.ANumberIsNotUsedAgainThoughEtcdHasLostItsRemoval` shows it.

That is one number for all names, so after a recovery another name's numbers can jump to it. A list by name would grow in every roll, and a jump of 10^9 would follow every recovery. It does not cover a removal by a leader of 0.7, or one whose roll died with every server that had it.
