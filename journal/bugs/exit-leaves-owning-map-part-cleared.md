# An exit left a cache or an owning map part cleared

**Found by** an independent, model-run test of the containers.

**How it showed.** A task was clearing 20,000 remote entries when its thread called `exit(0)`. The status was 0, and a restart found most of them.

**Cause.** Both clears handed their rest to the background only from a `catch`, which a call that `exit` abandons never reaches.

**Fix.** They do so when they are abandoned too. The last flush already waits for such work.

**Test.** `InterruptedClear.OfAMapIsFinishedAtTheExit` and `InterruptedClear.OfACacheIsFinishedAtTheExit`.

**Cost.** That exit lasts until the clear has ended.

**Tried and failed.** Nothing.
