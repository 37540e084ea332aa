# Tombstones stall repair and saves

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A heap keeps a steady 27 MiB, erasing old keys as it adds new ones. A server dies, and the repair to
a server of 40 MiB is slow for 20 s. Tombstones fill that server. The repair stops and nothing is saved, even once the
link is fast and the program is idle.

**Cause**, with lines as in 0.3.0: tombstones are kept until the fill ends (src/server/replica/shard_copy.cpp:199), and
the fill waits until they and the owner's credit leave room (filler.cpp:68, ledger.cpp:103).

**Fix.** None yet.

**Test.** `tests/known_bugs/tombstones-stall-repair-and-saves`, which is expected to fail.
