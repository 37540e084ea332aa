# A recalled copy skips the writes that it had missed

**Found by** seed 1220012743 of `--full-pool --clones --absences`, on bfefbbc6, whose servers only paused. It gave wrong answers, and left a saved write on one copy. Release 0.6.0 has the same code. It has not been tried on real processes.

**How it shows.** A server with no disk falls silent and misses a write. It returns, begins to catch up, and falls silent again. The repair ends without it, and its copy is released. A member then fails, so the copy is recalled and catches up once more.
It is called complete, and still lacks that write.

**Cause.** As a filling member, the copy had heard a watermark past the write. The release of a server with no disk lists only its first span, which starts at epoch 0. So `follow_span` moved the copy's start back to 0, and at the next record took it to be whole up to its watermark.
The second catch-up pulled only what was newer. A release lists every span of a server with a disk.

**Fix.** If the start of a copy that is no member moves back, its watermark is doubted. The catch-up then begins where the first one did. That can only make it pull more.

**Weighed.** Leaving the start alone, or listing both spans, would be nearer the cause. Both change what other nodes' checks read, on the day of the release.

**Test.** `CatchUp.NorDoesOneAfterWhichTheCopyIsReleasedAndRecalled` read old values before. It showed the bug at the first try, though only one of well over 100,000 random seeds had.
