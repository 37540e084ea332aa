# A crash after clear and flush kept the space in use, unseen

**Found by** an independent, model-run test of the pool.

**How it showed.** A program cleared a map, flushed, and was killed within 20 ms. The servers kept the data until that
heap was opened again. `status` showed the pool empty, and other heaps got `PoolFull` after their timeout.

**Cause.** A member keeps a dropped table until a watermark passes the drop, and the watermark followed the flush by 20
ms. The kept table took the server's room, but was not in its report.

**Fix.** The owner sends the watermark at once, and a drop counts as saved only when every member has acknowledged it. A
table that is still kept, as after a crash before the flush has returned, is reported as used.

**Test.** `DropSpace.IsFreeThoughTheOwnerCrashesAsSoonAsTheDropIsSaved` and `CountsAsUsedWhileTheDropIsUnsaved`.

**Cost.** A drop takes two round trips in place of one, and the heap saves nothing else meanwhile.

**Tried and failed.** Nothing.
