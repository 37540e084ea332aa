# Pending puts of many caches outgrow cap and kill

**Found by** an independent, model-run test of the library.

**How it showed.** A restarted service put 300 values of 1 KB in each of 400 caches, and was killed at a limit of 128 MiB.

**Cause.** Each cache bounded its own pending puts, at 256 KiB, and nothing bounded their sum. Its 256 slots also kept their buffers for good.

**Fix.** Pending puts and their slots come out of a `BufferShare` of the runtime, as [pages do](many-loops-over-a-map-outgrow-cap-and-kill.md). With no room, a cache applies its own oldest puts. If it has none, it makes the put at once. A put's buffers are freed when it is applied, and the slots when none waits.

**Test.** `ReservationsTest.CachesShareTheRoomForTheirPendingPuts`. Without the fix it held 27 MB, where 16 MiB are allowed.

**Cost.** An allocation for each pending put. While other caches fill the share, a put of a key that is not local waits for a round trip, until a flush empties them. Not timed.
