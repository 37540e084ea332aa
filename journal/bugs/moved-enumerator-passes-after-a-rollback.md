# A moved enumerator passed after a rollback

**Found by.** An independent, model-run test of backups and stored types.

**How it showed.** An older program opened the root once. A newer one then moved `kShipped`, and was accepted.

**Cause.** A root kept its first and its latest view of a type, and the latest could know less than the one
that it replaced.

**Fix.** A root keeps every view that it has admitted, and checks against all. The record is written even in a
full pool.

**Test.** `RootTypeTest.AnOlderProgramDoesNotMakeItForgetAnEnumerator`.

**Cost.** A root's record grows by one layout for each version of its types.

**Tried and failed.** Nothing else.
