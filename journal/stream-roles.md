# The streams as roles

## The problem

One background thread ran the event loop, the sessions, `Outbox::pump`, TLS and all sending. It needed a core of its own, since
queries on that core cost 22%, and it limited large values, `all-writes` and loads. Helpers could take a slice of a send, but the
loop spun until they had finished. The aim was 350 ns for a write-back with its two copies, in slices of about 15 µs.

All figures are from a shared Zen 5 virtual machine, with builds running on its other 16 CPUs, while the rest of the runtime was being
rebuilt. Its speed drifts by a quarter. Times of steps come from throwaway histograms, and shares from `perf`.

## The floor

One core sent to a polling receiver on loopback, with everything in its cache.

| Bytes | 1 KiB | 32 KiB | 48 KiB | 63 KiB | 126 KiB |
|---|---|---|---|---|---|
| `send`, µs | 6.1 | 6.5 | 9.7 | 10.7 | 23.3 |

ipsec-mb seals 16 KiB in 0.77 µs, or 0.87 in parts of 4 KB and 1.83 in parts of 300 B. So a slice of 48 KiB cannot take less than 12 µs,
and two copies of a 300 B record cannot take less than 150 ns. Sends above one segment gain nothing.

## Who runs what

| Question | Chosen | Not chosen |
|---|---|---|
| When do threads take the roles? | Once every usable core has had a thread that takes turns, steadily for 1 ms | Whenever any does. A program with one busy thread would lose the spare core that sends for it. |
| Are chores under the loop's role? | No. Only `LoopJob`s are. | The background thread would wait for a role whose holder it had just pushed off the core. |
| How is long work kept out? | Each callback asks, and leaves its event ready | Giving the whole loop back during a handshake. A dead host would keep it there for 10 s. |
| A task has 64 KiB of stack, and a read takes 144 | The loop has a fiber | Smaller buffers. Every later callback would have had to stay small too. |
| Signals | Left as they are. Sends use `MSG_NOSIGNAL`. | Blocking them takes two system calls a turn, and would hide injected stalls. |

These were reasoned out, and the other options were not built.

## TLS

An `SSL` object cannot read on one thread while it writes on another. A lock around it would let a stalled sender hold up that
connection's answers. And each byte was copied into a gathering buffer, into OpenSSL's, and out again, with two more copies at the server.
So OpenSSL now makes only the handshake, and its key log hands the traffic secrets to 150 lines of our own, as kernel TLS does.
[That was once refused](cipher.md) as too little gain. It deletes the 200 lines of provider, and is tested against OpenSSL's records.

## Each change

| Change | Before | After |
|---|---|---|
| Own records, with the loading ahead below: `write-stream --value 2KiB --batch 1MiB`, ns a record | 2,878, 2,092, 2,661, 2,935 | 1,924 (one run, beside the last) |
| One frame or answer in a step, no `advance` after each answer, and a keeper that stays: the loop's share of a core | 230 ms/s at 8.8 M/s | 175 at 13.5 M/s, with other changes |
| The same: its turns over 25 µs | 61% | 13 to 19% |
| The same: moves between threads, a second | 1,400 | Under 10 |
| Sealing 1.5 KiB while the next 3 load: 48 KiB that another core has just written, alone, µs | 7.8 | 4.6 |
| One owner for a frame, in place of a count on each page | 45 ms/s of samples in those functions | Not resolved in the totals |
| Loaders that wait for room take the roles: `bulk-load --preallocate --data 3GiB`, M/s | 3.58, 3.52 | 3.41, 3.60. No gain: their time in the scheduler fell from 590 to 110 ms/s, but all their other work grew dearer. |
| A rest after each slice: p99 at 10 M/s, and later at 12, µs, in turn in one process | 309, 430; 279, 1,248, 246 | 275, 291; 241, 216, 23,513 |
| Slices of 24 KiB while a thread has time, and 63 when not, in place of 48: those under 15 µs at 12 M/s | 7 to 12% | 40 to 73% |
| The same: p99, µs | 241, 216, 23,513 | 2,536, 288, 203. The host's noise hides any difference. |

## Where it stands

Flat out at 17 M/s, sending takes 550 ms/s and the loop 150 to 170. That is about 40 ns an access, and 0.45 ns for each byte sent, or nearly twice the floor.
A relieved background thread takes 10 to 14 ms/s. It wakes 200 times a second to look at the process's size, for 25 to 100 µs, and for longer on the
20 that read the cgroup. Neither `--value 2KiB --rate 2e6` (p99 290 µs) nor `--cores 2 --rate 2e6` (1,121) held, in one run of 3 s each.

Not tried: keeping each connection with the thread that writes most of its records, larger batches (the loop costs about 200 µs for each), and
reading the process's size in a turn.

## What failed, and wrong guesses

- The first slices took 40 µs, three times the floor. The guess was system calls. It was cache misses: the records, the socket and the code are all cold.
- Letting the loop drift to whichever thread was idle, after 60 µs, moved it in one run of three. A batch then cost it 700 µs.
- Loading all of a slice first (7.3 µs), or copying it before sealing (7.2), is hardly better than loading each page's start (7.8). The loads must overlap the cipher.
- Slices of 32 KiB cost a sixth more than those of 48, and gave no better p99. Those of 63 KiB gave none either.
