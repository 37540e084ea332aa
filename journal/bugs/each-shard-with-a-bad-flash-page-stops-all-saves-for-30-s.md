# Each shard with a bad flash page stops all saves for 30 s

**Found by** an independent, model-run test, in 4 of 4 runs.

**How it showed.** Reads of twelve pages of one server's flash failed, and another server died. After the repair, another heap wrote some 150 MB. Its flush stood still for 30 s for each damaged shard in turn, and threw `Unavailable`.

It is [the same bug as this one](bad-flash-pages-of-last-copies-stop-other-heaps-saves.md), which has the cause, the fix and the tests. This script holds now too.
