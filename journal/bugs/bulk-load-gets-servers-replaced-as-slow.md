# Bulk load gets servers replaced as slow

**Found by** [a run of 80 servers](../customers-fleet.md#racks-and-power-cuts), each with a disk and one core.

**How it showed.** With no fault, the leader called 15 servers slow in two minutes, and up to 719 of 19,200 shards lacked a second copy. All servers were at their limit, so no replacement was better.

**Cause,** inferred, since that run's load reports were not kept. The leader ignores an owner's `ReportSlow` about a server that is *saturated* (`StarvationWatch::is_saturated`). That means at least 55% busy, with no report in the last 2 s of a worker that was kept from its core for 35% of its time.
That test does not look at the other servers. And a server's own disk threads keep its worker from a core that they share, as did that run's tunnels.

A bulk load on one machine showed how little margin there is. It ran once, with four servers that each had a disk and one core, and `fleet-load --clients 15 --heap-data 120MiB`. A throwaway build logged the reports.

| | |
|---|---|
| The disk threads' share of the servers' CPU time | 25% |
| The median of 112 reports from servers that were at least 60% busy | 70% busy, 780 millicores awake, and 24% of those starved |
| The most starved of those reports | 42% |
| Those at which the server did not count as saturated | 25 |

Other work shared those cores, and is part of these figures but the first. A run with no disks was starved as much by that alone: 29% in the median. No owner called a server slow in either run, so **the replacement itself has been seen only on the 80 servers.**

**Fix.** None yet. The proposal is that starvation ends a server's excuse only if the others are not starved too, as `StarvationWatch::note` already asks. A throwaway build with that rule passed the test, and had no other trial. The disk threads' time could also count as the server's own work.

**Test.** `BulkLoad.KnownBugHasAServerReplacedThoughNoOtherIsBetter`, which is expected to fail. Eight model servers all send the median report, and then the most starved one once. The test supplies an owner's `ReportSlow`, and 16 of 64 shards lose a copy. Without that one report, none does.
