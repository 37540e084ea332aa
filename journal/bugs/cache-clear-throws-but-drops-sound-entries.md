# `Cache::clear` threw, but had dropped the sound entries

**Found by** the model that made [a clear whole in an outage](failed-cache-clear-leaves-phantom-entries.md).

**How it showed.** Two servers of six die. `clear` throws `DataLost`, and none of the 918 entries that could be read before it is left.

**Cause.** It cuts off every entry first, and meets the lost shard while it drops them.

**Fix.** `clear` returns, and the next flush throws `DataLost` once, as after a `HashMap`'s. It is the same rule that
[reports a clear of resident entries](cache-clear-hides-a-lost-shard.md).

**Test.** `LostCache.ClearDropsAllThatIsSoundAndReportsTheRest`, and `MapCallsTest.ACallThatMeetsALossChangesNothing`,
which no longer lets a `clear` that throws drop anything.

**Cost.** A program learns of the loss from `flush()`, and not from `clear()`.

**Tried and failed.** Nothing. To throw before the first change was not tried: corrupt entries show only when they are read,
and a cache with a lost shard could never be cleared.
