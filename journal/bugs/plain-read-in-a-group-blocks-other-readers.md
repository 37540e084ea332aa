# Plain read in a group blocks other readers

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** A plain read in a group's body locks its object, so it can time out beside a long read guard.

**Cause,** from reading. A plain read in a body now takes the write lock (api/plain_reads.cpp:12, OpenGroup::try_member). That follows from "a group locks each object that it reads", but the upgrade notes list the change only as a fix.

**Fix.** None yet. One to try: give a member that only plain reads have used a read pin, and upgrade it if the group writes it.

**Test.** `tests/known_bugs/plain-read-in-a-group-blocks-other-readers`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
