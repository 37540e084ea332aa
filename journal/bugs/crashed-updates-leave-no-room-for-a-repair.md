# Crashed updates leave no room for a repair

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A tenant's programs are killed while they change large values in place. The pool goes from 87% to 116%, and a server's death is then not repaired.

**Cause.** The values that those writes replaced could take a part of the unused capacity without counting, and in a nearly full pool that is the room for repairs. They outlast a crash.

**Fix.** They get only a part of the server's margin, and what it could still sell. Past the allowance, the part in the margin is reported as credit, so it holds up no repair. It can still make `PoolFull` come early, until the heap is opened.

**Test.** `CrashedOverwrites.LeaveRoomForARepair`.

**Cost.** In a nearly full pool, more overwrites are held and sent twice. Not measured.

**Tried and failed.** Nothing.
