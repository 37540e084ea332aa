# A close frees what a live copy keeps

**Found by** an independent, model-run test of release 0.7.0.

**How it showed.** A program copied a value, erased its entry, and closed the heap with the copy alive. `close()` said nothing, and freed the copy's object. The manual says that it stays, and that `close()` says so.

**Cause.** A close and a handover ended every inherited claim, to spare a leak. The manual made no such exception.

**Fix.** An inherited claim counts as any other that is not stored. The code that ended them is deleted.

**Test.** `InheritedClaimsTest.ACloseLeavesWhatOnlyCopiesKeepAndSaysSo`. It replaces `ACloseFreesWhatOnlyCopiesKeep`, which asserted the bug.

**Cost.** A program that closes its heap beside such a copy now gets the documented `Error`, and the object stays until `Heap::collect`. At a handover it stays with no report, as a live owning pointer's does.
