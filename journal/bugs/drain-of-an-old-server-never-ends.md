# The drain of a server of 0.2 or 0.1 never ends

**Found by** `tests/upgrade/run`, which hung in the pools of 0.1.0 and 0.2.0. The pool of 0.3.0 passed. The change that keeps a
leaver's unchecked copy on record caused it: the script holds at 7fb9289.

**How it shows.** Under the new coordinators, `server drain` stops with the shards of idle heaps left. The pool is healthy, and
every shard has two other copies.

**Cause.** Such a server neither erases a released copy, as a new one does, nor reports a rollback, as 0.3 does. So
`KeptCopies::hear_released` takes it for a leaver that cannot reach the members.

**Fix.** None has been tried yet. The leader cannot tell those two apart, so a new server should report that it has heard of the
release. The earlier change stays, since the bug that it ended lost data.

**Test.** `tests/known_bugs/drain-of-an-old-server-never-ends`, which is expected to fail, and needs `OLD_PREFIX`.
