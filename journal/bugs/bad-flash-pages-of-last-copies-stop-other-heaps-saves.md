# Bad flash pages of last copies stop other heaps' saves

**Found by** an independent, model-run test of [the search for unreadable values](checkpoint-leaves-out-an-unreadable-value.md). What follows is its account.

**How it showed.** 24 pages of one server's flash could not be read, and its twin died for good. After the repair, another heap's loads threw `Unavailable` again and again, in a pool that said that it was healthy. Nothing was lost.

**Cause,** from the server's log. Each damaged copy gets its own 30 tries before its search of `data_dir`, and the next copy's tries start only after that. The log cannot be cut meanwhile, so all writes wait about 32 s for each such shard.

**Fix.** A checkpoint searches at its first try if writes are waiting. Such an early search gives no value up, or a disk that failed for 10 s would lose it. In this case the [repair's pulls](drain-erases-the-only-sound-copy-of-a-value-that-flash-does-not-give.md) now have the values found before any checkpoint is due.

**Test.** `UnreadValue.IsSearchedForAsSoonAsWritesWait`, in place of a known-bug test that showed the opposite, and `IsNotGivenUpSoonerBecauseWritesWait`. The tester's script holds now, and has left `tests/known_bugs`.

**Cost.** By reading, writes still wait for each damaged copy's search and a second's rest, and for 30 s if the files lack the value too. One pass for all copies was not tried.
