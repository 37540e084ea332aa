# `Cache::clear` throws, but has dropped the sound entries

**Found by** the model that made [a clear whole in an outage](failed-cache-clear-leaves-phantom-entries.md).

**How it showed.** Two servers of six die. `clear` throws `DataLost`, and none of the 918 entries that could be read before it is left.

**Cause.** It cuts off every entry first, and meets the lost shard while it drops them.

**Fix.** None yet. [The docs](../../docs/containers.md) describe it.

**Test.** `tests/known_bugs/cache-clear-throws-but-drops-sound-entries`, which is expected to fail.
