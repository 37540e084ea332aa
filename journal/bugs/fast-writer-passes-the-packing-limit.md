# A fast writer passed the packing limit

**Found by** four shapes of `StopInAFullPool`, once a server could no longer stop with a copy, and then on real processes.

**How it showed.** A heap of 2 shards filled 4 servers until each was over half full. A shard then fitted on no other server, so a stop waited for a fifth one.

**Cause.** The leader [packs large shards](whole-shards-do-not-fit-the-repair-headroom.md) at most every 125 ms, and counted only stored bytes. But each round sells half of the pool's spare room,
a fast writer brings the next round forward, and a program buys credit well before it writes.

**Fix.** Packing counts credit, and is done again as soon as a 64th of the pool's limit has been sold.

| Keys of 4 KB that fit on 4 servers of 32 MiB, in eight runs | Least | Most |
|---|---|---|
| 0.6.0 | 8,285 | 9,909 |
| Packing again after growth in stored bytes | 8,349 | 9,401 |
| That, counting credit | 7,629 | 7,643 |

**Wrong guess.** The second row passed every shape in the simulator, whose owner writes as soon as it has paid.

**Test.** `StopInAFullPool.BothServersGoInTheEnd`, and `Spaces.CreditThatIsNotYetSpentCountsTowardsThePackingLimit`.

**Cost.** Up to 64 more packings while a pool fills.
