# A cloned server with the same `advertise` lost keys

**Found by** an independent, model-run test of the core.

**How it showed.** A second server started from an image of the first, settings included. The two took the leader's link from each other, one was credited with the other's fill, and flushed keys read as absent in a healthy pool.

**Cause.** [Two processes of one disk](two-servers-with-one-disk-take-turns-and-serve-stale-values.md) were told apart only by address.

**Fix.** A server with a disk puts a random run ID in its heartbeats. A join with another run ID waits while the known process is heard, and is refused if that goes on for a second. Servers of 0.5 send none, and are told apart as before.

**Test.** `CopiedSettings.ATwinWaitsWhileTheFirstIsHeard`.

**Cost.** One note in each heartbeat. A server that restarts before its old link has closed may wait half a second.

**Tried and failed.** Refusing at once told a server that had only restarted quickly to empty its disk.
