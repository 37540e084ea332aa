# Checking cold objects

## The problem

A checksum was checked only when its object was read, repaired or verified. An object that nobody reads could so be corrupt in one copy for months, and the death of the other server then lost it.
The manual admitted that, and `Scrubbing.OldCorruptionAndALaterDeathLoseNoKey` fails without the change.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The leader asks for each shard's digest in turn | It needs almost no code, since a digest mends what it finds. But a digest takes all of a worker's idle time until it ends, and none runs without a leader. |
| A thread of its own | A server often has exactly one CPU for each worker, so it would preempt one for a whole time slice. |
| Each worker walks its share of the copies, at a fixed rate | Chosen. It shares the digest's walk and mend. |

An idle worker already wakes every 2 s. Scrubbing makes up for that sleep in one burst, so it adds no wake-up. The rate is 4 MiB a second for each worker, which keeps it under 0.5% of the core, and so out of the p99.

## What it costs

Two servers with one worker each held the main job's values, in a build with `-O1`. Other work kept the machine's load at 25 to 70 on 32 cores. The wait before the first pass and between passes was set to zero.

| | Off | On |
|---|---|---|
| An idle worker's CPU in 20 s | 0.6 ms | 82 ms, or 0.4% |
| `lone-miss --data 64MiB --rounds 2`, p50 in µs, five alternate runs | 13.4 to 15.8 | 13.9 to 15.2 |
| Its p99 | 84 to 113 | 78 to 124 |
| Its p99.9 | 197 to 289 | 219 to 306 |

That noise could hide 20 µs. So the stretches in which scrubbing does not look for reads were timed too. One read in 250 meets one.

| Stretch, in µs | p50 | p90 | p99 |
|---|---|---|---|
| As first built, and as in the table above | 1.6 to 2.0 | 18 | 23 to 26 |
| With looks while the next objects load into the cache | 1.5 to 1.7 | 8 to 9 | 14 to 15 |

The first version looked for reads after every 8 KiB of checksums, on the guess that those were the cost. The long stretches came from listing cold objects.

## What it does not do

- Corruption lasts until the next pass: about 4 minutes for each GiB that a worker has, and at least one. A death within that time still loses the key.
- It does not read a disk's files. [They are replaced weekly instead](bugs/checkpoint-rots-unseen.md).
- An object that is corrupt in every copy is found, logged and asked for again in each pass.

In the simulator a third of the seeds scrub every second, and must end with nothing corrupt that a twin has sound. The others keep the default, so that corruption lasts long enough to meet other faults.
