# A move forgot a held write, and its key was lost

**Found by** an independent, model-run test of the core. [Holding overwrites](full-server-cannot-take-back-an-overwrite.md) left this gap.

**How it showed.** A program crashed while it overwrote a value that the servers had no room to keep twice. One had applied the write, and the other,
which only held it, was drained. The first was paused at the next open, and the drain's target died during the repair. The key threw `DataLost`.

**Cause.** A held write is only an entry in a tail, and a fill copied none. So the next owner did not level the key, and the paused copy rolled back to its stand-in.

**Fix.** A fill starts by pulling the keys and versions that its source has held, and holds them too. Later writes need no such care, since a note
counts the new member.

**Test.** `LargeUnsavedWrite.ThatTheSurvivorOnlyHoldsCostsNothingAfterAMove`.

**Cost.** One more round trip for each fill. To a source of an earlier release, the request names an empty container.

**Tried and failed.** Sending the old value under the held write's version, as a new owner gets it, was ruled out on reading. The new member would then
ignore the real write if a live owner sent it again.
