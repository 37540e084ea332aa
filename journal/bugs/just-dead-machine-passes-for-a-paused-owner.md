# A machine that has just died passes for a paused owner

**Found by** an independent, model-run test of the [fix for an owner that pauses late in a contest](owner-that-pauses-late-in-a-contest-loses-its-heap.md). No release had it.

**How it showed.** With `owner_timeout` at 2 s, a standby opened a heap just after its owner's machine died. Seven opens of ten threw `HeapInUse`, "which is paused".

**Cause.** That fix counted a server's recent word from the owner as an answer from its host, so that the host had time to be asked. The contest could end within that time.

**Fix.** Such a word only puts the verdict off, for a second. "Paused" needs real answers.

**Test.** `Ownerships.AnOwnerWhoseMachineDiesAtTheEndOfAContestIsNotCalledPaused`, which fails without the fix.

**Cost.** Such an open can take a second longer.
