# A copy that got an unsaved `clear` from a repair, or out of order, could not roll back

**Found by** a model's reading of the code, after [a related fix](paused-copy-that-cannot-roll-back-is-lost.md).

**How it showed.** Only in tests of a replica. The copy reported no rollback, so the leader would drop it whole, even if it was the last.

**Cause.** A source did not send the table that an unsaved drop had taken out of use, and a write that arrived after its
container's drop was thrown away.

**Fix.** Such a write is kept in the tail until the drop is saved. A repair's pull also walks dropped tables, and puts the
drop first in each page, so that no puller ever reads them.

**Test.** `Drop.ThatARepairBroughtIsTakenBack` and `ThatOvertookEarlierWritesIsTakenBackToThem`.

**Cost.** While a drop is unsaved, a repair copies what it erased.

**Left.** Nothing since [a later fix](repair-ends-without-what-a-rollback-needs.md). The promises of 0.4.0 still listed the case by mistake. A copy
cannot take back only a drop that it met after a newer write to the container, and an owner sends such a write only once the drop is saved.

**Tried and failed.** Nothing.
