# Bad flash pages of last copies stop other heaps' saves

**Found by** an independent, model-run test of [the search for unreadable values](checkpoint-leaves-out-an-unreadable-value.md). What follows is its account.

**How it showed.** 24 pages of one server's flash could not be read, and its twin died for good. After the repair, another heap's loads threw `Unavailable` again and again, in a pool that said that it was healthy. Nothing was lost.

**Cause,** from the server's log. Each damaged copy gets its own 30 tries before its search of `data_dir`, and the next copy's tries start only after that. The log cannot be cut meanwhile, so all writes wait about 32 s for each such shard.

**A fix to try.** Search at once when writes are waiting. By reading, such an early search must not count towards the ten failed ones after which a value is left out, or a disk that fails for 10 s would lose it.

**Fix.** None yet.

**Test.** `UnreadValue.KnownBugIsNotSearchedForThoughWritesWait` shows the wait for one copy. `tests/known_bugs/bad-flash-pages-of-last-copies-stop-other-heaps-saves` shows it on real processes, and is expected to fail. It needs root and FUSE, and runs only if it is named.
