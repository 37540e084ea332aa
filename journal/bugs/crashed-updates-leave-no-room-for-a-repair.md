# Crashed updates leave no room for a repair

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A tenant's programs are killed while they change large values in place. The pool goes from 87% to 116%, and a server's death is then not repaired.

**Cause,** from reading. The values that those writes replaced were kept in a server's margin. With no owner they count as used, with no regard for the limit or the quota (src/server/replica/ledger.cpp:134,168-171). The known issue about a crashed program's room has only an early PoolFull.

**Fix.** None yet. One to try: Keep counting them in the margin, or let a repair drop them.

**Test.** `tests/known_bugs/crashed-updates-leave-no-room-for-a-repair`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
