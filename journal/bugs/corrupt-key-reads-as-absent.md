# A corrupt key read as absent

**Found by** an independent, model-run test of replication.

**How it showed.** After one flipped bit in a stored key, `get` said "not found" and a loop left the key out, although
the other copy was sound. Repairs, moves and `verify` skipped the object too.

**Cause.** A lookup passed over an entry whose tag fitted and whose key did not, and a walk looked each object up again
by its own key.

**Fix.** The index already keeps 24 bits of each hash apart from the key. An object whose key does not hash to them is a
*stray*, and is never passed over (`table_strays.cpp`). Its checksum starts from the true hash, so the first read or write
of the true key recognises it and restores the key. So does the same version from another copy, and a walk tries every key
that is one bit away. What is left reads as corrupt: scans, counts and agent calls go to the other copy, or throw
`DataLost`, and a fill carries it with its 24 bits. Tombstones now have a checksum on the server, for the same purpose.
Rollbacks and tails take keys from the log, and one flipped bit no longer makes a tombstone of an object with a value.

**Test.** `Damaged.*`, `Strays.AreFoundAfterTheIndexHasGrownByALevel` and `CorruptKeys.*`.

**Cost.** One more comparison of keys for each read and each object walked. Once a table has had a stray that it could
not restore at once, a count walks it. An absent key has one chance in 2^24 for each stray of reading as corrupt on that copy.
A server of 0.3 refuses a page with a stray, so such a fill waits for its upgrade.

**Left.** Nothing since [the fix for versions, sizes and the index](flipped-bit-in-header-or-index.md).

**Tried and failed.** Nothing.
