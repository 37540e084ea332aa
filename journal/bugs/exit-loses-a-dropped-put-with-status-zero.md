# An exit lost a dropped put with status 0

**Found by** an independent, model-run test of the write gate and unseen failures.

**How it showed.** A dropped `loop.put`, and then `exit(0)` with the loop still alive.

**Cause.** Only destructors reported.

**Fix.** The process counts its dropped writes that are not yet done, and an exit with any left reports them.

**Test.** `UnseenFailureTest.ADroppedWriteThatIsNotYetMadeFailsTheExit`.

**Cost.** Two atomic additions for each dropped write.

**Tried and failed.** Nothing.
