# A loop's earlier call undid a later put

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** An erase removed the value that was put after it, and an older put replaced a newer.

**Cause.** Each call is a task of its own, and one that waited was overtaken.

**Fix.** A loop keeps a line for each key that has a write in progress, and only the first in a line runs. A pipeline's visits are [not yet in order](pipeline-visits-of-one-key-change-places.md).

**Test.** `LoopWritesTest.ThoseOnOneKeyAreMadeInOrder`.

**Cost.** Each write copies its key once more and takes two nodes of a map. Writes to one key advance one for each poll. Not measured.

**Tried and failed.** Nothing.
