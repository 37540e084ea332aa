# The export of a closed heap failed in a rolling restart

**How it shows.** Both servers of a shard restart or are drained, at any two times during an export. One to a pipe fails, and one to a file starts again, and fails the third time. Release 0.4 owned the heap, and followed its shards.

**Cause.** A snapshot ends with its connection, and a second one is of another instant.

**Fix.** That does not matter if the heap was closed before the first freeze, and has the same owner epoch after the second thaw, since no write was made in between. The reader then takes another snapshot and keeps its cursors.
The record from after the first thaw would not do, because the owner may have written and closed the heap by then. Owning a closed heap again was the other option, but a backup would then keep its program from starting.

A heap whose owner crashed still starts again: the record cannot tell that owner from one that is only slow.

**Tests.** `Snapshot.OfAClosedHeap*`, `Snapshot.OfAHeapThatWasClosedOnlyLaterDoesNotGoOn`
