# Leaving pages alone

## The problem

On a calm host, the main job at 12 M/s had a p99 of 170 µs and one bad second too many. We set out to cut the CPU of an access, and found almost none to cut.
**But the program made some bad seconds itself, by moving memory in a hurry.** We found that by logging each resize of the index, and each page that the arena took or gave back, beside each second's p99.

"Shared" is a Zen 5 virtual machine whose other cores were compiling. "Idle" is a Zen 3 one, whose host has other tenants.

## The index grew in a hurry

The cache comes to hold smaller objects as it warms, so the index grows once in most runs, by 8 MiB. The second in which it did was bad each time that we saw it.

A profile in slices of 10 ms showed why. The new memory was taken within about 20 ms, out of 16 MiB of free room. That is enough pressure to make every keeper evict, while four huge pages are emptied and given back.
Meanwhile each crowded insert pauses for 100 µs, so that growth keeps ahead. Moving the partitions then took a third of the background thread for 100 ms.

None of that haste is needed when the table took ten seconds to fill. Such a table now grows *at leisure*: 256 KiB each 16 ms, and then one or two partitions each 4 ms, with no other thread helping or pausing.
It goes on in the old way as soon as the load leaves 39 to 57%, or an insert finds no room. Tables that are under 2 MiB, or that fill quickly, are as before.

| Shared, at 12 M/s | The growth takes | p99 in the seconds of the growth, µs | In the seconds before and after |
|---|---|---|---|
| Before, two runs | 0.13 s | 1,344; 599 | 186, 197; 171, 162 |
| At leisure, two runs | 2 to 3 s | 214, 198, 231, 205; 140, 144, 139 | 237, 224; 141, 256 |

Two runs also had a second with no growth near it, of 3,058 and 2,423 µs. Those were not traced.

The cost is that a table stays a little over half full for some seconds longer.

## Each loan cost huge pages

Free room was kept as spare segments, all faulted in. So when a slow moment made the outbox borrow a megabyte, the arena had to empty a huge page and give it back, which interrupts every core. Once the loan was repaid, it faulted the page in again.
If the loan grew faster than a page emptied, pages were split for good. On the idle machine with a crowded host, up to ten huge pages and 29 single segments went round that way in a second, just when the program could least afford it.

The last 64th of the budget, which is the most that a saver may borrow, is now faulted in only when fewer than eight spare segments are left. The accounts are unchanged, so the cache holds as much as before.

We did not build the other design, in which the outbox keeps its loan for some seconds. That makes the cache smaller, and an object that needs the whole budget would wait for it.

This was not timed by itself. A calm host causes few loans, and on a crowded one the noise is larger than any gain.

## Together, on the idle machine

`main-job --rate 12e6 --skip-check --each-second`, for 60 s, with the commits in turn on a calm host. Every answer was checked, but not every key at the end. "After" also has the one gain of the next section.

| | Before, cc5e171d | After, 1444c76c |
|---|---|---|
| p50, µs | 66, 64, 55 | 61, 59, 62 |
| p99, µs | 194, 187, 152 | 194, 163, 170 |
| The worst second's p99, µs | 252; 4,260; 593 | 417, 210, 234 |
| Bad seconds, of which three are allowed | 10, 9, 2 | 10, 2, 3 |
| Longest flush, ms | 708, 747, 746 | 749, 749, 758 |
| Held | 1 of 3 | 2 of 3 |

**So 12 M/s still does not hold in three runs of three, and three runs do not prove a gain.** A usual second's p99 drifts between 140 and 195 µs, presumably with the host, and that decides most runs.
Four seconds were over 250 µs before, and one after. In four of the six runs, two or three of the first three seconds were bad, while the cache is still warming.

An earlier series met a crowded host. Neither commit of that one had these changes, and all six runs fell behind or missed in every second.

## The CPU of an access

Variants were drawn at random every 4 ms within one run on the shared machine, and neighbouring slots were compared. A variant that changed nothing came out between −0.2 and +0.2%.
Standard errors are 0.13 for the rate and 0.23 for the latency, which is a batch's mean at 12 M/s. These were a few lines each, and those that lost were not committed.

| Variant | Rate flat out, % | Latency, % |
|---|---|---|
| **A batch loads its keys' lines before it enters them.** Kept. | +0.4 | |
| Outcomes are heard in three passes, each loading for the next | −0.8 | |
| A turn's fetches are loaded before they start | 0.0 | |
| The second next hit's header, slot and receipt are loaded again | −0.3 | |
| A miss gives the visitor its hint as its fetch starts, too | −0.9 | |
| Buckets are loaded as visits are collected, not after | −0.4 | |
| Hits' first lines are loaded before the misses start, too | 0.0 | +0.6 |
| The visitor's hints come after the first objects' lines | 0.0 | −0.1 |
| The dirty map's word is loaded only for a clean object, once it is locked | −0.9 | +1.2 |
| A turn looks 4 slots ahead in each ring, not 8; 12 | 0.0; +0.4 | +0.8; +0.2 |
| Reading a ring loads 4 slots ahead; 12 | −0.7; +0.1 | −0.1; −0.2 |
| The rings are loaded after sending, not before; not at a turn's end; after the outcomes | 0.0; +0.3; +0.1 | −0.2; +0.1; −0.2 |
| A sender takes its ring's lines 14 slots ahead | −0.1 | −0.5 |
| It loads the places of the outcomes that it expects | 0.0 | −0.2 |
| The first visit of a key does not read back its own place | +0.1 | +0.3 |
| *Only as bounds:* a turn does not hold off cancellation; a write keeps no old value | −0.1; +1.7 | Not run; −1.4 |

These were priced by a profile, and not built.

| Lead | What the profile shows |
|---|---|
| Link-time optimization, or a higher limit on inlining | All of the library's functions of under 200 bytes take 2.2% of the query threads' time, with their own work. GCC's `inline-unit-growth=200` ran on the idle machine, but its host was too crowded to tell anything. |
| `-fno-plt`, or another model for thread-local variables | Stubs take 0.1%. |
| Huge pages | The index, the dirty map and the arena have them. |
| The hottest keeper | Visits take 23 to 33% of a keeper's time at 12 M/s, and 32 to 39% flat out. The weights already even out their turns. |
| Following pointers | Its functions have no more than 0.001% of the samples. |

So [the account](turns.md#the-account-and-the-roofline) stands. Its floor of half today's cost assumes that page walks and other cores' lines are overlapped perfectly, and no order that we tried overlaps more of them.

## Wrong guesses

- That the sender's loops wait for loads that a pass ahead could start. Each further loop costs a mispredicted end, which is as much.
- That a bad second at about the same time in two runs came from a timer. One was the index, and the other probably chance.
