# Saves waited after a stopped server had returned

**Found by** an independent, model-run test of the disks.

**How it showed.** One server of three was stopped for 80 s, and a second died just before it returned. Nothing was saved for 40 s
more.

**Cause.** One restart among two heard servers passed for a power cut, so the dead server was taken to be loading its disk.

**Fix.** A restart counts only if the leader had not let that server go, and it fell silent no more than 10 s before the absent
one.

**Test.** `NoPowerCut.*`.

**Cost.** A server that outlasts a power cut by more than 10 s, and comes back late, is repaired and not awaited.

**Tried and failed.** Nothing.
