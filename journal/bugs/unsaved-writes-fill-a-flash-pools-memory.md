# Unsaved writes stalled a pool with flash

**Found by** filling a real pool, to read its `PoolFull`, before flash was released.

**How it showed.** A program with a budget of 256 MiB loaded three servers of 512 MiB, each with a `memory` of 128 MiB. It stood still for 30 s after each 170 MiB, in a pool that was nearly empty.

**Cause.** A flash server grants only the credit that its memory could hold, since only saved values spill. The program's unsaved writes held all of that, and nothing made it save. The leader saw room, so it recalled nothing.

**Fix.** When such a server refuses, and its credit is over a 32nd of its memory, the leader recalls that credit, which makes owners save. The same program now fills the pool in 9 s.

**Test.** `Recalls.FollowARefusalByAFlashServerWhoseMemoryIsAllPromised`.

**Cost.** At most two recalls a second, and only while such a server refuses.
