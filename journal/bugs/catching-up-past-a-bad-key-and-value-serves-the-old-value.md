# A copy that caught up past a bad key and value served the old value

**Found by** an independent, model-run test of records under faults.

**How it showed.** B was stopped, and keys were overwritten and flushed on A and the substitute C. On A a byte of each key and of its value went bad. B caught up from A while C was paused, and 20 of 20 keys then read their older values, with no error.

**Cause.** B pulled each object as a stray. With a bad value its checksum could not name the key, so B kept it beside its own older version. A read looked among strays only if it found no object with the key.

**Fix.** A read of a table that has had strays gives the newest stray of the key's cell, unless the key's own object is as new. The owner then asks the other copy, or throws `DataLost`. The rule is in `Table::look_among_strays`, so it also covers an older write that arrives after the key went bad.

Reading the code found two siblings:

- A stray that is a tombstone hid nothing, so an erased key came back. It now fails reads, scans, counts, agent calls and snapshots while its cell has an older live object, and scrubbing and `verify` report it.
- A spilled object has no checksum in memory, so an erasure could not find one whose key had two bad bits. Once the tombstone was forgotten, a read got that stray from flash, with a sound checksum. A tombstone now stays while its cell has an older stray.

**Test.** `DamagedInACatchUp.*` and `Flash.AStubWithACorruptKeyDoesNotOutliveItsErasure`.

**Cost.** A read tests one more flag, on a cache line that it has already loaded. In a table that has had a stray, it probes the index up to three more times. Neither was timed. With no twin, an older neighbour of a stray throws `DataLost` too, which is one key in 2^24 of that container and shard.

**Ruled out.** Spoiling the older object as the stray arrives would have needed no change to reads, but it destroys an innocent neighbour's last copy. Dropping the pairing by checksum in `fill_stray` would lose keys whose values are sound.
