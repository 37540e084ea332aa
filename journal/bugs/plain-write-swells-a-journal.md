# A plain write swelled a journal, and saving stopped

**Found by** an independent, model-run test of [paid writes](../paid-writes.md).

**How it showed.** Two servers of 12 MiB had 3.6 MB free. A group changed a small object, and a `put` at once made it 3 MB. The flush threw `Unavailable`.

**Cause.** A plain copy replaces a group's copy in the same batch, or the journal would bring the older value back. So the journal carried the large value,
for which no group had got credit, and the pool had no room for it twice.

**Fix.** A plain copy that would outgrow the group's closes the batch first, and goes into the next one. Getting credit there instead was ruled out:
a flush or an eviction makes the copy, and neither can be refused.

**Cost.** One more journal each time that happens. It was not timed.

**Test.** `BorrowedRoom.IsNotNeededByAPlainWriteThatEnlargesAJustGroupedObject`, which failed without the fix.
