# A rolled-back write returns after a restart

**Found by** reading, in an independent, model-run test of 0.7.0. It was then forced in the simulator, and never seen on a real pool.

**How it showed.** An owner crashed with an overwrite on one server, whose disk then failed. The next owner read the saved value. That server was asked to stop, and was then restarted, and its twin's disk was lost. The same owner now read the overwrite.

**Cause.** A server that has given up its disk reports from memory. It took the write back there, and the leader recorded the copy as rolled back. The disk still had the write, and a copy rolled back only while the record said "rolling back".

**Fix.** A copy from a disk rolls back when it first sees a cutoff, even if the record already calls it rolled back. It does not if it has been a member since.

**Test.** `UnloggedRollback.IsDoneAgainAfterARestart`, seen to fail without the fix.

**Cost.** None.

**Ruled out,** on reading. Leaving the rollback unreported makes the leader drop the copy, which may be the last. Reporting it as incomplete still lets it serve as a last resort, which is just this case.
