# What is left in the cost of saving

## The problem

A saved object was thought to cost 2.7 µs, two thirds of it in the servers, and the queries' tail was put down to reads that wait behind writes.

**A server's write became about a sixth cheaper, and `all-writes` flat out a fifth faster. The main job's p99 showed no gain.** All of the gain came from code that the compiler had made badly. No change to prefetching or to sending helped.

## The account, and the floor

One profile of `main-job --rate 12e6`, on a shared Zen 5, before any change. It saves 1.5 million objects a second, of 290 B each. The floors are estimates from [server-writes](server-writes.md#the-roofline) and the bytes.

| ns for each write, at each of two servers | Before | Floor | What sets the floor |
|---|---|---|---|
| Finding the object | 155 | 70 | Two page walks, and nine lines |
| Merging, and the tail's entry | 115 | 30 | |
| That entry's two checksums | 28 | 3 | 44 bytes |
| Decoding, hashing and finding the table | 45 | 15 | |
| Copies: into the frame, the tail and the object | 45 | 25 | 900 bytes |
| The kernel's copy, and the cipher | 65 | 55 | 290 bytes from another core |
| **All** | **450** | **200** | |

So two servers take 0.9 µs, and the program [0.7 more](upkeep-share.md#where-the-time-goes). Writes fill a sixth of a server at that rate, in steps of about 4 µs, so a read waits under 1 µs for them on average.
That is why the main job's tail did not move. In `all-writes` they fill most of a server.

## What the compiler had done

The profile had `Version::operator<=>` and `are_same_key` as functions of their own. A folder [compiles as one unit](build-time.md), and in the largest, GCC seems to reach its limit on inlining before it gets to them.

The largest stalls in merging were 16-byte loads from the stack. GCC built a struct there field by field, and then copied it. Such a load cannot take its bytes from several stores, so it waits until
the store buffer has drained, and that is full of the last write's value.

| Change | Gain by itself |
|---|---|
| `shard_copy.cpp`, `stream_writer.cpp` and `datagram_reads.cpp` are units of their own, and a tail entry's checksums come from registers | 415 → 365 ns. These two were not timed apart. |
| A run finds its table once for a stretch of writes | 365 → 355 |
| The entry's header is written field by field | Not timed apart. Its stalls were 20 ns in the profile of `all-writes`, and do not show in one worker by itself. |
| An object's decoded header stays off the stack | None for a value of the same size: 330 → 325, within the noise. With the next row, 523 → 497 for a new size. |
| Once sizes change, a run also fetches the rest of each longer old value | 325 → 298 for a new size. Done always, it cost the others 3%. |

These are one worker with no network, on 1,600 MiB of values, in frames of 250 KiB. The machine's load was 80 to 160, so the same program took 180 to 420 ns from one minute to the next.
Variants therefore took turns on one core, every 50,000 writes, and only the figures within a row compare. A first comparison on separate cores had shown 313 → 184, which was mostly noise.

## On the idle machine

Zen 3, with a calm host, in turn with the commit before, for 5 s a rate. Answers were checked, but not every key at the end. "After" also had the trial of slices below.

| | Before | After |
|---|---|---|
| `all-writes@max`, M/s | 6.47, 5.99, 5.32 | 7.74, 7.42, 6.63 |
| Its p99, µs | 1,748; 2,551; 3,036 | 721; 912; 1,578 |
| The main job flat out, M/s | 17.1, 17.2, 17.7 | 19.1, 18.4, 17.2 |
| Its p99 at 12 M/s, µs (bad seconds) | 199 (2), 174 (0), 166 (0) | 166 (0), 185 (1), 223 (3) |
| `server-store --data 500MiB`, ns: an overwrite | 337, 345, 340 | 301, 266, 279 |
| With a new size | 448, 433, 477 | 373, 327, 335 |
| An insert | 344, 380, 372 | 313, 297, 325 |
| Values of 4 KiB among erasures | 959; 1,019; 999 | 945, 892, 955 |
| A read, in requests of 5 | 202, 211, 208 | 182, 182, 182 |

## What lost

| In the server, on Zen 5 | ns a write, against 183 | |
|---|---|---|
| Fetching only each object's first line at once, and the rest six writes ahead | 204 | |
| Fetching the index's cell while decoding | 184 | |
| No second line of the leaf | 197 | |
| No fetching ahead in the tail | 183 | |
| Runs of 48 | 180 | Reads would wait longer. |
| No copy of the old value at all, which is unsafe | 179 | So a design with no such copy has nothing to win. |

BBR paces a stream with a timer, and a timer is dear on a virtual machine. The background thread's core took 2,300 such interrupts a second, and arming them was 2.4% of its profile. One segment to each
server in turn should need none, so the size of a slice changed every 37 ms.

| Sealing and sending, ns a record | 252 KiB, as it is | 126 KiB | 63 KiB | One full segment |
|---|---|---|---|---|
| Zen 5, the mean of 11 stretches | 295 | 283 | 290 | 285 |
| The idle Zen 3, of 31 | 314 | 313 | 320 | 319 |

It was left as it is. In a mock, Reno, which is not paced, saved at most 11 ns a record.

## The companions

In `churn --rate 2e6`, saving and compaction are at most a sixth of a server's profile, and the background thread is often idle. With `--value 2KiB` a write takes 1,080 ns, where it took 1,140. At 2 M/s that is an estimated 7% of a server.
So the cost of saving is probably not what makes either late. Such a write's time is in fetching, filling and freeing the pieces of values over 2 KiB.

## Not followed up

On Zen 3 a read costs as much in a request of 32 as in one of 5, about 180 ns, though the larger shares its fixed cost among more. On Zen 5 it costs half. So Zen 3 may drop
prefetches when too many are under way, and a run of writes might lose 50 ns each to that. Smaller batches, or plain loads, were not timed there.
