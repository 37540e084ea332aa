# Large writes kept each other from the last room

`Chaos.LargeObjectsHasNoViolation` failed once, on a busy machine. Three heaps were filling four servers of 128 MiB with values of up to 8 MiB, and no fault had come yet.
That took 67 s, where it takes 3 to 8. Puts of a few hundred bytes threw `PoolFull` with "a server is full, and the pool did not make room in time", and two growing updates threw `Unavailable` after 10.5 and 10.9 s. The leader logged nothing. Nothing was lost, and no answer was wrong.

**Finding it.** It did not recur in 96 runs. The first suspects were a move that never ends, and the changes to drains and repairs just before. All were wrong, and no server was full.
The simulator had never had several heaps wait for large values at once. With three such loads and a small writer, 41 of 670 runs waited out a timeout of 60 s, with the same signs. The real failure's logs are gone, so that it had this cause is inferred.

**Cause.** The leader calls the pool full only if the spare bytes could not meet *one* want. `Ration` then gave each server that wanted some whatever was unclaimed, and left a limit alone until it was half as much again as its due. So two wants could each hold a part, with nothing left for anyone, and both were told to try again for ever.
A heap with large shards has a ration of its own too, and the two rations could favour different servers.

Two amounts also outlived their time. A server's largest want stayed for as long as smaller ones kept coming, and a lowered limit stayed claimed for as long as it kept falling.

**Fix.** Wants are met whole or not at all, in the order of the servers' IDs, and the other limits give way. What is left is shared among all servers, so small writes go on. Each want and each lowered limit lapses by itself.
The leader logs its figures when allocations have waited on a server for 5 s.

| In the simulator | Runs | Waited 60 s | Longest wait otherwise, s | The small writer waited over 2 s |
|---|---|---|---|---|
| Before | 670 | 41 | | |
| Wants in order, and the last gets what is left | 1,000 | 0 | 14.7 | 57 of 336 |
| Whole wants only, and the rest is shared | 336 | 1 | 21.2 | 17 of 336 |
| And lowered limits lapse | 1,000 | 0 | 39.8 | 18 |
| And wants lapse | 1,000 | 0 | 13.3 | 32 |

In three of four of those runs, values stay unsaved for minutes and keep their credit. What remains is a queue: each rival takes a second or two, and the leader waits 3 s for recalled credit each time that the pool seems full anew.

**Tried and dropped.** A server with overhead grants only 8/9 of its allowance, so we had the leader want an eighth more. That changed no outcome for 12 sizes of value. A refused owner is given an eighth of what is left anyway, which makes up the difference.

**Test.** `TightRation.*`, all four of which failed before, and `RivalLoads.*`, of which 4 of 24 did.

**Left.** A server that lacks credit for unsaved writes needs more than the one value that the leader is told of. That was common on real servers, but never lasted 2 s in 12 runs.
