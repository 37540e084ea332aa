# What sending costs, and what was worth building

## The problem

A profile of 0.6.0 put saving at about 130 ns of every access of the main job, and the background thread was expected to fill its core at 16 to 20 M/s.
`all-writes` was to go 1.5 times as fast.

Figures are from a shared Zen 5 virtual machine, whose speed drifted by half within minutes. So variants took turns at random every 130 ms within one run, and the background thread timed its own stages.
A *record* is 290 B, sent to two servers. No answer was wrong.

## Where the background thread's time goes

One profile each of flat-out tasks, before any change, in percent of that core.

| | Main job, 14.4 M/s | `all-writes`, 6.7 M/s |
|---|---|---|
| The kernel, nearly all for TCP | 24 | 31 |
| Eviction | 24 | 6 |
| Copying out, with the checksum | 18 | 20 |
| Batches, frames and answers | 8 | 12 |
| The cipher | 7 | 10 |
| Gathering a TLS record | 6 | 10 |
| The flush's walk | 3 | 4 |
| Idle, and unattributed | 11 | 6 |

No function of the kernel has 4%. The largest clears the pages that the next one copies into.

## Each change by itself

The first two columns are ns a record for the event loop and for sealing and sending, in one run each.

| | Tasks at 12 M/s | Pipelines at 13 M/s | `all-writes` flat out, M/s: tasks; pipelines |
|---|---|---|---|
| As it was | 94 + 232 | 57 + 164 | 7.7; 5.4 |
| Full slices and a rest, in place of equal ones | 87 + 216 | | 7.5 |
| That, with slices three times as long | | 62 + 159 | ; 5.7 |
| Batches of twice the size and time | 71 + 225 | | 7.4 |
| **Both** | **64 + 218** | **39 + 152** | 7.2; 5.9 |
| Batches of half the size, for 300 µs | 129 + 230 | | 7.6 |
| No loading ahead of the gather | 85 + 252 | | 7.4 |
| Query threads evict from a pressure two higher | 90 + 195 | 64 + 163 | 7.6; 5.8 |
| Three times as much eviction in a round | 89 + 215 | | 7.4 |

The last two rows do not touch sending, so they show the noise: about 10% for sending, and 5% for the loop and the rates.

**Larger batches are kept.** The loop's cost is mostly by the batch, since eviction has pushed the session's state out of the cache by the time that it is next needed. They save a seventh of a record's cost, or about 6% of that core.
What was built differs a little from the trial: a batch is a sixth of the outbox beyond its first MiB, so that a small budget's segments wait no longer than before, and the main job's frame fits one slice of 252 KiB. Slices stay equal.

In two pairs of runs, `bulk-load --data 3200MiB` went from 3.6 and 3.0 M/s to 4.6 and 4.0, but the servers had changed too. That shows only that a load did not get slower.

**It did not move the p99.** At 13 M/s that was 248 to 266 µs without, and 248 and 366 with. The background thread was then 61 to 82% busy, and query threads gave upkeep at most 2% of one core. So the client's saving
is not what makes those queries late on this machine. The gain is slack, for machines whose cipher is slower.

## With no AVX-512

The cipher was held to its AVX2 code, as on a Zen 3. Sealing and sending then took about 320 ns a record. Even at 12 M/s that filled the background thread, and query threads did 0.4 of a core of upkeep.

| Pipelines, one run each | Loop + sending at 12 M/s, ns | Flat out, M/s |
|---|---|---|
| As it was | 88 + 339 | 16.1 |
| **Larger batches** | 70 + 323 | 16.6 |
| Those, sealed from the pages with no gather | 66 + 328 | 16.6 |
| The same in pieces of 16 KiB, with no loading ahead | 64 + 324 | 16.4 |
| Larger batches, and query threads evict from a pressure two higher | 69 + 294 | 16.9 |

The last gained nothing in the other runs, and gives away a quarter of the room that is kept for hiccups, so it was left out. On such a machine the cipher is the largest cost that could go:
an estimated 100 ns a record, by a library with 256-bit VAES, which Debian 12 lacks.

## Priced, and not built

| Design | What it would save the client | Why not |
|---|---|---|
| A second sending thread | Nothing | The job has no ninth core. Any thread can already take a connection's slice, and in `all-writes` query threads do 0.8 to 1.9 cores of upkeep. |
| Forwarding the second copy | Half of sealing and sending, and some of the loop: an estimated 90 to 130 ns a record, or 2% of an access | [A prototype](write-back.md#paying-for-the-second-copy-once) cost the pool 120 to 400 ns more, and in `all-writes` the servers that were read had no idle time. It is also a new protocol, with a link that the client cannot see fail. |
| Sealing once for both copies | An estimated 40 ns a record, or under 1% of an access. About twice that with no AVX-512. | A key for each heap, and a record layer outside TLS |
| Sending without the kernel's copy | 4 to 6% of the background core, by the profile | [The buffer then goes cold](write-path.md#the-floor), which costs as much |

## The companions at 2 M/s

`write-bursts` and `mixed-sizes` were committed before any of this. Each cell is the p99 in µs of one run. They were over half an hour apart, and much else changed between them, so they show no gain of saving's.

| | Before: tasks, 3 s | After: pipelines, 5 or 6 s |
|---|---|---|
| `write-bursts` | 149 | 116 |
| `mixed-sizes` | 158 | 173, with a bad second |
| `all-writes` | 111 | 216, with three bad seconds |
| `--value 2KiB` | 188, with a bad second | 135 |
| `churn`, in tasks both times | 261, with every second bad | 162 |

In a calmer spell `--value 2KiB` had 103 and `churn` 130, with the background thread about 60% busy and no upkeep on query threads. So the client's saving is not their limit here.
Switched within one run of `all-writes`, larger batches took the p99 from 153 to 138 µs in pipelines and from 128 to 127 in tasks, and the background thread from 80 to 70% busy.

## Wrong guesses

- That equal slices of a 133 KB frame waste a segment, and that this matters. It is within the noise.
- That a slow cipher would hide the loads of its input, and make the gather needless.
- That `all-writes` waits for the client's sending. No variant moved it by more than the noise, although one took a seventh off that work.
