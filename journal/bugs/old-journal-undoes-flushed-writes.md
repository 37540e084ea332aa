# Old journal undoes flushed writes

**Found by** an independent, model-run test of the core.

**How it showed.** A program crashes with a group on its way, and the two servers with its journal fall silent. They are
forgotten, as operations.md advises. The next owner writes to sound shards, and its flushes succeed. The servers return,
the pool is healthy, and the next open replays the old journal over those flushed writes, with no error.

**Cause**, with lines as in 0.3.0: src/runtime/groups/heap_groups.cpp:27 and :45 take DataLost for "no journal", and
neither erase it nor note that it is void. A journal (src/runtime/write_back/group_journal.cpp:69) is replayed whatever
was saved after it.

**Fix.** An owner that finds a journal, or cannot rule one out, erases its first piece in every shard before it saves
anything. A lost shard's new members keep that erasure, and it outranks the copies that return. The erasures wait for
the owner's first write, so one that only reads leaves the journal to be finished later.

**Test.** `LostSettings.AJournalThatComesBackUndoesNoLaterWrite`.

**Cost.** One more round trip before the first save, after a crash in a group or while a shard is lost. If an owner
writes while the journal is out of sight, a group that was partly saved stays so.

**Tried and failed.** Nothing.
