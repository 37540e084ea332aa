# A sound disk was taken for an old one

**Found by** the simulator with `--disks --absences`, in two seeds of 4,000.

**How it showed.** A server stopped while a heap was closed or idle, and the heap was written to before its disk was compared. The copy never passed, so the shard was copied whole.
If the other disk had died, `heap accept-loss` called the sound copy old and emptied it, which lost the shard.

**Cause.** There were three.

- Idle record epochs lengthen an ousted span, and could carry it past the shard's epoch. Later writes then seemed to lie within the span.
- A substitute's first watermark was dated before the end of the lengthened span, and so vouched for too little.
- A new owner's first watermark names no write, so a copy that left before it could never reach it.

**Fix.** A record with an owner starts a new shard epoch if a disk's span has passed the old one. A watermark that is sent again takes the later date.
The complete member notes its last write when the first watermark after the span comes.

If that member is gone too, only the substitute has heard the new owner. The shard then needs `accept-loss`, as the promises say, and loses nothing.

**Test.** `OpenedInAnAbsence.*`, `CatchUp.ADiskPassesThoughIdleEpochsHaveLengthenedItsSpan`.

## Still open: a substitute that was sent nothing

A member dates a watermark that it has pulled to the epoch before it joined. That is only an upper bound, but `CopyCheck::is_behind` takes it for proof. So a restarted substitute that no owner ever wrote to
seems to lack writes of its span. If the complete disk has died, `accept-loss` empties it, and the gap loses the shard. One seed of about 20,000 with disks showed it.

The disk looks just like one from before its first write, so passing it could give stale answers. Dating a page only if it raises the watermark was ruled out on reading: an owner's watermark may have raised it first, under too early a date.
A fix must have the source send the true date.

**Test.** `SubstitutesCheck.KnownBugAPulledWatermarkMakesAnUnusedDiskSeemOld`.
