# The first working version

The tag `first-working` is commit 8b1fb26. Later versions are measured against it.

Its first full-size run of `farheap-bench main-job --rate 1e6` was made a few commits earlier, at
a2f37ba with the benchmark added, on a busy machine. It held for all 60 s with no wrong answer:

| p50 | p99 | p99.9 | Misses | Packets an access | Longest flush | Load |
|---|---|---|---|---|---|---|
| 44 µs | 122 µs | 210 µs | 19.6% | 0.244 | 254 ms | 242 s |

The load was slow because the client's credit kept running out, and each put then fetched first.

## Against commit 31da3b2

Three alternating runs of each on an idle machine. The slow load made us use a quarter of the size:
`main-job --cap 128MiB --data 1600MiB --seconds 4 --skip-check --rate max,2e6,3e6,4e6,5e6`.

`first-working` was killed in two runs of the three, by all signs for passing its memory cap.

| | `first-working` (one run) | 31da3b2 |
|---|---|---|
| Flat out, M/s | 6.03 | 7.06, 6.80, 6.58 |
| p99 at 2 M/s, µs | 160 | 144, 134, 143 |
| p99 at 3 M/s | 218 | 176, 141, 204 |
| p99 at 4 M/s | 380 | 164, 157, 229 |
| p99 at 5 M/s | 2,492 | 197, 171, 505 |
| Packets an access at 5 M/s | 0.095 | 0.047 |
| Misses | 24.0% | 21.3–21.5% |
| Values' share of the cap | 42% | 57–58% |
| Load | 28 s | 6–7 s |

Tuning gained little throughput, and much of the tail. At full size, what then ended the search was
seconds whose p99 is just over the budget, and from about 6 M/s a flush that takes over a second.
[docs/performance.md](../docs/performance.md) has the present figures.

## Against commit 4cc6cde

At full size, `first-working` had not finished loading after 290 s in any of three tries, where 4cc6cde loads in 11 s. So this
is the quarter size again, with `--rate max,2e6,5e6`, alternating on an idle Zen 3 machine. Again `first-working` was killed
in two runs of the three.

| | `first-working` (one run) | 4cc6cde |
|---|---|---|
| Flat out, M/s | 5.45 | 8.83, 9.66, 9.60 |
| p99 at 2 M/s, µs | 201 | 112, 114, 109 |
| p99 at 5 M/s | 17,786 | 197, 177, 6,349 |
| Misses | 24% | 21% |
| Load | 28 s | 3 s |

Each of the newer runs at 5 M/s had one bad second in four, which the full size does not. A quarter of the cap has a quarter of
the free room to ride out a hiccup, which is the likely cause.

## Against commit 30e7e9c

The quarter size again, alternating on an idle machine, with `--seconds 2 --rate max,5e6`. Once more `first-working` was killed at its cap
in two runs of the three.

| | `first-working` (one run) | 30e7e9c |
|---|---|---|
| Flat out, M/s | 5.9 | 12.3, 10.3, 12.3 |
| p99 at 5 M/s, µs | 2,453 | 146, 150, 134 |
| Load | 29 s | 3 s |

The bad second at 5 M/s has gone, probably because a small budget now keeps [more room free](access-path.md#stalls-mattered-more-than-cycles).
[This plot](latency-0.2.svg) is the p99 against the rate for version 0.2, RAM and the older memcached store, from runs of 3 s on Zen 5.
