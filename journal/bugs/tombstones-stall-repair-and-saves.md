# Tombstones stall repair and saves

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A heap keeps a steady 27 MiB, erasing old keys as it adds new ones. A server dies, and the repair to
a server of 40 MiB is slow for 20 s. Tombstones fill that server. The repair stops and nothing is saved, even once the
link is fast and the program is idle.

**Cause**, with lines as in 0.3.0: tombstones are kept until the fill ends (src/server/replica/shard_copy.cpp:199), and
the fill waits until they and the owner's credit leave room (filler.cpp:68, ledger.cpp:103).

**Fix.** Tombstones that cannot be forgotten yet may take a server's margin, and half of what it could still sell. The
allowance already leaves out what repairs will bring, so they leave the fill its room. Past that, erasures wait in shards
that have over 64 KiB of them, and the fill that will free them goes on.

**Test.** `Bound.TombstonesLeaveHalfOfTheRoomToOthers`.

**Cost.** A program that erases much during a slow repair waits for that repair sooner.

**Tried and failed.** Nothing.
