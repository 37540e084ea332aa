# Restart with less capacity hangs the pool

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A server with 500 MiB restarts with 128 MiB. It passes its bound (513 of 420 MiB), and not even a `clear` is saved. A third server with room avoids the hang.

**Cause.** Nothing compared what was loaded with the capacity. Past its budget, a server refuses every write.

**Fix.** A server whose objects are too many for it to work refuses to start, and names the capacity that it needs.

**Test.** `RoomToReturn.IsCheckedBeforeAServerWithLessCapacityStarts`.

**Cost.** It must load the disk to know, so it passes its bound until it exits.

**Tried and failed.** Nothing.
