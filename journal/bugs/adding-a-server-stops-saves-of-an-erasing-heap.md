# Adding a server stops saves of an erasing heap

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A server joins while a program erases and adds keys. After a million erasures nothing is saved until the moves end. Drains and repairs do the same.

**Cause,** from reading. A moving shard keeps every tombstone, and refuses erasures once they take half of what its server may sell (src/server/replica/shard_copy.cpp:229-232; ledger.cpp:138), here on a server that is a third full. The leader neither gives up the optional move nor raises the allowance.

**Fix.** None yet. One to try: Cancel the move, or raise the allowance for tombstones. Finish shards one at a time.

**Test.** `tests/known_bugs/adding-a-server-stops-saves-of-an-erasing-heap`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
