# A server kept a dropped table after the next open

**Found by** `Chaos.ClearsHasNoViolation`, once, on a busy machine, after kept tables had begun to count as used.

**How it showed.** With every heap closed, the pool stored 1,940 B more than the heaps took. 16 more runs did not show it.

**Cause.** This was found by reading, and shown in the simulator; that run's logs cannot confirm it. If an owner crashes when one member
has the watermark that passes a drop, the next owner has nothing to level. If it writes nothing to that shard, it sends no watermark, and
the other member keeps the table.

**Fix.** Levelling writes again every drop that is in a member's tail. A watermark follows that write.

**Test.** `DropSpace.IsFreedByTheNextOpenIfOneMemberMissedTheWatermark`.

**Cost.** One small write for each such drop and shard.

**Tried and failed.** Nothing.
