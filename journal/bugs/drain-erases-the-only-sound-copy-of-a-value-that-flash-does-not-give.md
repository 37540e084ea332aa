# A drain erases the only sound copy of a value that flash does not give

**Found by** an independent, model-run test of [the search for unreadable values](checkpoint-leaves-out-an-unreadable-value.md), in 3 of 3 runs. What follows is its account.

**How it showed.** Reads of twelve pages of one server's flash failed, and another server died. The repair went on without those values, which were still sound in the first server's `data_dir`. A drain of that server said that it held nothing, and the values were gone for good. A move to added servers did the same. If the pages recovered and the server was restarted before the drain, nothing was lost.

**Cause.** Only a checkpoint's 30th try searches `data_dir`. A pull never asks for that, so after 20 s the fill goes on without the value, and the leaver's copy is dropped with its files.

**A fix to try.** Start a search whenever a pull or a read meets such a value, and let no fill go on without it until that search has ended.

**Fix.** None yet, and none was attempted. By reading, the fill's 20 rounds are counted on another server, which would have to hear of the search.

**Test.** `tests/known_bugs/drain-erases-the-only-sound-copy-of-a-value-that-flash-does-not-give`, which is expected to fail. It needs root and FUSE, and runs only if it is named.
