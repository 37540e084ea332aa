# Erased values kept their space after a flush and a crash

**Found by** an independent, model-run test of the core. [Keeping what erasures replace](full-server-cannot-take-back-an-overwrite.md) caused it.

**How it showed.** A program erased 400 MB key by key, flushed and ended at once. Another heap got `PoolFull` in a pool that held nothing.

**Cause.** A member keeps what a write replaced until a watermark passes it, and that followed the flush by 20 ms.

**Fix.** A member answers "kept" for a run that frees much, by erasures or by smaller values. The owner reports that run as saved only once
every member has its watermark. A new owner also sends its first watermark unasked, as soon as the shard is level. That is the watermark that
its first write would carry, so it permits nothing new, and the leveller no longer rewrites saved drops to provoke one.

**Test.** `FreedSpace.IsFreeThoughTheOwnerCrashes*`, and `DropSpace.IsFreedByTheNextOpenIfOneMemberMissedTheWatermark`.

**Cost.** One more round trip for a flush that frees over 4 KiB in a shard, and one frame to each server after an open.

**Tried and failed.** Nothing.
