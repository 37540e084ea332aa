# The cost of repairs that only wait

## The problem

`LostSettings.AJournalThatComesBackUndoesNoLaterWrite` ran out of its 600 s under ThreadSanitizer on a slow machine. It has 73 heaps of 64 shards. A third of the shards is lost, and the other 3,000 have a fill that cannot reach its source. By `perf`, the pool then took 1.75 cores though next to nothing changed:

| Thread | Share of a core | For |
|---|---|---|
| The leader | 62% | Reviews 42 parts in 100, decoding heartbeats 19. Each heartbeat with a stalled fill had every heap reviewed again, outside the rest that paces a tick. |
| The new server's worker | 40% | `FillBoard::claim` read all 3,000 fills at each tick, to find that their one source had its two requests already. |
| Two control threads | 38% and 35% | Locking every idle copy, building a map of them, and encoding it, four times a second. |

## What was done

No message has changed, so nodes of 0.7 read and send the same ones. Only the order of a heartbeat's fields differs.

| Step | Change |
|---|---|
| 1 | A stall has its heap reviewed once, when it comes to be believed. |
| 1 | Heaps that have only waited for 5 s take turns (`Rota`), each at least every 4 s. Fewer than eight are reviewed as before. So is a heap with a complaint, a question, a stuck check or a move to make, and every heap while a server is awaited or in doubt. |
| 1 | A server looks in the same turns at unchanged heaps whose copies have only `idle_since` to report. That word is about epochs that are over, so a late one is still true. |
| 1 | Waiting fills are queued by the server that they ask next. They are claimed in the same order as before. |
| 1 | A heartbeat's lists come last, and are neither encoded nor decoded while they stay the same. |
| 2 | `awaits_return` does its cheap test first, `Server::bytes_in` bisects, and a frame is made with one copy of the lists. |
| 3 | Early heartbeats take at most a twentieth of the control thread's time. |
| 3 | Heartbeats of 16 KiB or more that have piled up on a link are read as one. |

## Measurements

The unchanged test under ThreadSanitizer, with its whole pool, on a busy machine. Each is one run, and the changes within a step were not timed apart. A share of a core is a cgroup's quota.

| After | CPU | Result |
|---|---|---|
| Nothing | Three cores | Stopped after 100 s, still in the degraded phase |
| Step 1 | Two cores | Passed in 53 s |
| Step 1 | 0.4 of a core | The degraded phase took 160 s. The repair then missed its 60 s, and the servers hung up on a leader that had been silent for 6 s. |
| Step 2 | 0.4 | 105 s, and then the same |
| Step 3 | One core | Passed in 71 s |
| Step 3 | 0.6 | Passed in 177 s |
| Step 3 | 0.4, twice | **Failed.** The degraded phase took 130 and 150 s, and the repair missed its 60 s. In one run, 739 shards were left, 7 s by the leader's estimate, and one server had dialled again. The other ended with no status. |

A wrong guess: that it would do to make the unchanged state cheap. Once the network heals, every heartbeat's lists differ, and each fill that ends asks for an early one. The leader read them more slowly than they came, which step 3 is for.

## Tests

`WaitingHeaps.*` (coordinator), `Waiting.*` (server) and `HeartbeatLists.*` count work, and not time. With the turns, the queues and the kept lists switched off, they counted 1,024 reviews for 64, 511 looks for at most 3, and 9,360 steps for under 1,024, and saw the lists encoded again. The pace of early heartbeats and the coordinator's holding of long ones have no test of their own.

## Cost

- Among eight or more waiting heaps, what comes with no event is noticed up to 4 s later, such as room that an erasure frees. A server's death or return, a complaint and the end of a fill are acted on at once, as before.
- An early heartbeat may wait for 19 times as long as the last one took. The regular ones are as punctual as before.
- A server keeps its encoded lists, and a coordinator those of each link.

## What remains

The repair itself is too slow for 0.4 of a core under ThreadSanitizer. The workers have half of that time, the control threads a fifth and the leader a sixth. These were seen in the profile, and not tried:

- The end of each fill encodes the heap's whole record to check it (`note_filled`), and adopting a record does so three times.
- A change to one entry has a heartbeat's whole lists encoded and decoded. Reports of changes alone need a new message.
- Each sweep still sums the transfers and pending bytes of every unsettled shard, and each heartbeat reads every fill's state.
