# Where the slowest misses wait

## The problem

Nearly every query of the main job waits for a miss, so the slowest misses set its p99. A throwaway probe timed each read's steps in the client and the server.
**No change described here is in the code.**

Figures are from pipelines with `--cap 256MiB --data 3200MiB`, on a shared Zen 5 virtual machine. Variants were switched at random every 8 ms inside runs of 3 to 14 s,
and the table below mixes them. The most extreme windows were clipped, so rare long stalls count for too little in the variants' figures.

## A miss's steps

One run of 10 s at 13 M/s, with 17 reads in a request. These are means, in µs.

| Step | Under 100 µs (94% of misses) | 100 to 150 (5.1%) | Over 150 (0.8%) |
|---|---|---|---|
| Gathering, and waiting for a sender | 16 | 41 | 35 |
| Waiting to be hedged | 0 | 0 | 44 |
| From the send until the server looks | 8 | 12 | 48 |
| Looking up and sealing | 7 | 14 | 23 |
| Held, of which 10 are injected | 11 | 14 | 22 |
| The server's send | 6 | 9 | 13 |
| In the client's socket | 4 | 9 | 18 |
| Receiving and installing | 8 | 15 | 18 |

At 12 M/s, in a faster spell of the host, a miss of over 150 µs waited 171 µs for its server to look. Most of a worker's gaps of over 90 µs came with a preemption, about 15 to 30 times a second on the servers that took the reads.
In another run etcd ran 450 times a second on the servers' cores, for 19 ms in all, and the coordinator for 5 ms. In that run one server had thousands of such gaps, probably from a slow virtual CPU.
In the worst spell, over half of all queries were late for 0.6 s. Steering did not prevent it.

## Each variant

"Late" is the change in the share of queries over 200 µs, in points. That share was 2 to 3% at 13 M/s.

| Variant | Result |
|---|---|
| A keeper polls its shared lane even while its partner serves it | 2.3 to 4.1 µs off a query at 11 to 13 M/s, and late −0.3 at 13. Flat out, +2 to 3% for pipelines, `flat` and `all-writes`, and nothing for tasks. |
| Hedging after a trip and 35 µs | Late +0.6. Four in five of that run's hedges were needless. |
| Hedging 100 µs later | Late −0.6 in one run, and within noise in another |
| No hedge for 30 µs after the client's own stall | Late −0.3 beside the early hedges, and nothing without them |
| Gathering for three turns less 45 µs | Late −0.6 in one run, and nothing in another |
| Gathering for 12 µs less; sending before receiving | Within 1 µs |
| Looking for a reply as soon as it can have come | Up to 1 µs more |
| Sending after 12 µs of idleness, in place of 4 | 3 µs more |
| The server looks three times as often among writes; starts no step within 5 µs of a held reply; sends between a batch's requests; never yields | Each within 1 µs |

**A wrong guess,** once more, was that smaller slices of writes would help.

The first variant is the one clear gain, but it is not safe as it was timed. A thread that stops with a link's lock would hold up a partner in `settle_request`, and one that stops without the lane's lock
would not mark the lane as held up. It needs a second dated lock on the lane, and a receiver that gives a reply up when the link's lock is stuck. That form is in 4396345f, and the next commit takes it out, untested and untimed. By reading, it can discard a good reply, or hedge one that has arrived.
