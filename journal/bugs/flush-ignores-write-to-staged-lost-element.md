# A flush ignored a write to an element whose chunk was lost

**Found by** an independent, model-run test of the client library.

**How it showed.** After one flush had thrown `DataLost` for a vector's newest element, a write to it and the next flush
both returned. A restart lacked it.

**Cause.** A lost stage was reported only when its range of positions changed.

**Fix.** It is also reported after a write in place or a removal.

**Test.** `LostContainers.AFlushSavesTheRestAndThrowsOnceIfTheChunkOfStagedElementsIsLost`, which now goes on to change
the element.

**Cost.** None.

**Tried and failed.** Nothing.
