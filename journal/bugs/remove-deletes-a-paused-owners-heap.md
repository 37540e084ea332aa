# Removal deleted a paused owner's heap

**Found by** an independent, model-run test of the core.

**How it showed.** `heap remove` with no `--force` deleted the heap of a program that was paused for 3 s, though a plain open was refused.

**Cause.** Only the open asked whether the owner's kernel answers. An owner that was cut off, with its links still open, counted as absent too.

**Fix.** `contest_owner` gives both verdicts itself, and removal goes on only if the owner is absent.

**Test.** `Ownerships.ASilentOwnerThatIsStillConnectedKeepsItsHeapFromRemoval`.

**Cost.** The heap of a machine that has vanished takes `--force` until its connections have timed out.

**Tried and failed.** Nothing.
