# The status of a new pool with disks hid what it waited for

**How it shows.** An operator deploys 24 servers with disks, and has not yet run `farheap pool init`. Every server stays `starting`, and `farheap status` says that
nothing can be saved with fewer than two servers. The manual promises `WAITING`, with the reason. A leader that waited for witnesses after a power cut would have looked the same.

**Cause.** A server with a disk is up only once it has been briefed, and a waiting leader briefs nobody. The status tested the count of servers before the wait.

**Fix.** The wait comes first.

**Test.** `FirstStart.APoolWithDisksSaysThatItWaitsForPoolInit`
