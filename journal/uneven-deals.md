# Keepers' servers, when one server holds little

## The problem

Each keeper reads from one server, if the shards allow that. The deal was all or nothing: it ended if any one server could not give its keeper more than an even share, which is 10 of 64 shards with seven keepers.
A restarted server has fewer for many seconds, so [a second fault left no deal](failure-at-peak.md#without-disks), and turns were half as long again.

## The options

| Option | |
|---|---|
| **A server with three quarters of a share gets a keeper** | The other six then have at most 4% more. |
| **One with less is left out,** and the server with the most copies gets a second keeper | That server has two sevenths of the reads. With no deal it had its preferred shards', which is 20 or 21 of 64. |
| **Shards that no keeper's server has are divided among all,** if they are under one share | A restarted server often has a shard's only copy, once its twin is given up. |
| Leaving small servers out of the heap's width too | Built first. It dealt pools that have more preferred servers than keepers, and left whole servers' shards to all. `Shares.GiveAKeeperWithAServerOnlyKeysThatItHasWhateverThePoolsShape` failed, so it was never committed. |

## What it gains

A print of each new deal, in four runs of `main-job --rate failure@R,pause@R`, showed that the old rule would have had no deal for 4.5 s of the pause's run at 1 M/s, and from the pause to the end in the three that were offered 10 M/s. The new one had a deal throughout.

These are runs of 15 s at 10 M/s, in this order, on a shared machine (AMD family 25) whose other 16 cores were compiling. No answer was wrong.

| | `failure`: median, p99 in µs (bad seconds) | `pause` after it |
|---|---|---|
| Before | 76, 812 (15) | 94, 445,598 (13) |
| After | 72, 533 (15) | 70, 14,444 (15) |
| After | 63, 167 (2) | 67, 26,552 (6) |
| Before, and then after | Both fell behind from the first second, at 4.3 M/s | The same |

So the pause's median is now the death's, where it was a quarter higher. **The goal of two bad seconds is not shown.** In the first two rows nearly every second was bad before any fault, so only the third row's count means anything.

**Not traced:** in both runs after the change, some seconds after the pause had a p99 of 12 to 39 ms, with an ordinary median. That was nine seconds of one run, and the last two of the other, where writes were paced. They came with two keepers on one server and without.
Release 0.7.0 had a pause with a p99 of 33 ms too. The one run before this change had three such seconds, straight after the pause. So it is not known whether the change makes them likelier.

## With disks

Nothing was changed. One run of `--disk --rate failure@2e6` at half size, on the shared machine, had 13 bad seconds of 20. Every second's p99 was between 177 and 246 µs, and four of the five before the death were bad.
So the death is not the cause. It is the [disk's threads, which stop the worker](flush-beside-a-pause.md#with-disks), and they leave no margin.
