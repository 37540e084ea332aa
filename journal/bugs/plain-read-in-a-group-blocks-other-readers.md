# Plain read in a group blocks other readers

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** A plain read in a group's body locks its object, so it can time out beside a long read guard.

**Cause.** A plain read in a body now takes the write lock (api/plain_reads.cpp, OpenGroup::try_member). That follows from "a group locks each object that it reads", but the upgrade notes list the change only as a fix.

**Fix.** It takes a read pin, also on an absent key, and exchanges that for the lock if the group goes on to use the object.

**Test.** `ReadInGroupTest.SharesItsObjectWithOtherReaders`, `LosesNoIncrement`.

**Cost.** The exchange hashes the value twice, and can start the body again. The next run then locks at once.

**Tried and failed.** Nothing.
