# Servers follow pointers

## The problem

A chain of objects that were made at different times cost a round trip for each. `chase --apart --writes 0.4` made 0.95 M accesses a second with a p99 of 367 µs, against about 3 M/s for
chains [made in a row](following-pointers.md). A trial on 0.6.0 had servers follow a `Ptr` at the start of each object, and ran 2.7 to 5 times as fast, but only where one server held the whole heap.
In the default pool a server has a quarter of a heap's shards. So there are three questions: what to follow, when the answer may be used, and how a chain comes to lie on one server.

Unless it says otherwise, a figure is one run of 1.5 to 3 s, with seven plain threads and eight servers on 20 vCPUs of a Zen 4 whose other 12 were compiling. The cap was 64 to 256 MiB.

## What to follow

| Option | Verdict |
|---|---|
| Offsets from the type's layout | Not built. A miss does not know its type, and a string before a pointer moves it. |
| A tree of the paths that threads have taken | Not built. A miss in the middle of a chain, or on another type, needs another tree. |
| Find pointers by the heap's random ID, as the collector does, and learn a chance for each | Chosen |

A value's *kind* is its size, to a power of two, and its number of pointers. For each of 16 kinds a heap counts how often the first, second or later pointer leads to an object's first use since it came.
That counts a miss and a prefetched object alike, so nothing is fetched to find out, and a pointer to something hot is not followed. Unfollowed misses as a control were ruled out: one in 64 would be in the p99.

A request carries the rules, of 8 bytes each. The server follows a path while the product of its chances is at least 0.19. So a list goes to the bound of 31 objects, and a binary search takes
six objects to save two trips of three. The threshold is an estimate from a trip's 10 µs of CPU, and was not tuned.

Both additions follow the plain message, and use only the room that it leaves. The trial's reply could overrun its buffer, and killed both copies at once.

## When the answer may be used

`pointer_follower.hpp` has the invariant. The trial had one part of it, that the object has not left local memory since the request. Two things changed.

- `Departures` now keeps times, and no counter. A fetch already has its start, and had no room for another word.
- **A server may have been dropped from the followed object's shard, and not know it.** A plain read is safe because the client chooses the server. Here the server chooses, so the client checks that its routes
  have named that server since the read began. The trial lacked this.

## Placing a chain

| Option | `chase --apart --writes 0.4`, M/s | Main job, M/s | Verdict |
|---|---|---|---|
| Before | 0.95 | 17.0 to 23.4 | |
| `make` places an object with what it points to | 2.64, 2.81 | 13.4 to 20.2: see below | The default |
| And a read width of 1, on three servers | 2.95 | 6.9 | For a heap that asks |
| `make_near` alone | Not run: the benchmark gives no hint | | For a parent that will point to the new object |

At 1.2 M/s the chains have a p99 of 130 µs. **A width of 1 is not the default.** It adds little once objects lie together, and leaves one worker with the main job's reads. It is the coordinator's
`--read-width=1`, so no code was removed. Three servers were used, with no rebalancing, because one of eight has no room for the heap. So that row also has fewer workers for writes.

**The main job's figures leave a doubt.** It runs none of this code, but for a test of one flag. Yet in five pairs it made 17.8, 13.4, 20.2, 18.7 and 19.9 M/s, against 17.0, 18.0, 20.4, 20.6 and 23.4 before.
Its p99 at 10 M/s was 233, 181 and 212 µs, against 179, 133 and 167. Four more pairs, of a later build and its parent, gave 18.0, 18.8, 19.1 and 17.7 against 17.6, 20.0, 19.8 and 20.1.
No cause was found, and none of this has been timed on an idle machine.

An ID is chosen to hash to the wanted shard. Each shard goes up through the same page of 1,024 IDs, and the page turns when three quarters are used. A shard that is a page ahead gets no more, so a million
pointers to one object cannot fill a server. Each kind of value is also counted apart, and a shard gets at most a third over its share of it, and 32 more.
Without that, when every 50th object was 40 times as large and pointed to one hub, 555 of 800 lay in the hub's shard. The counts are an owner's, and know nothing of frees. So objects of
one kind that point to a hub and outlive the rest still gather, as do those of many owners that each make a few. An object that points to one of its thread's last 16 keeps the old order, which streams.

A heap that asks for a width keeps it until its server is 90% full, where others widen at 70%. That level, we think, is what undid the trial's width. Narrowing an old heap first stopped at three servers,
since partner shards must not share both of theirs. The gatherer now moves a second copy to part them. A thread's own link still leads to a server's first worker, so a narrow heap uses the others only once that has a queue.

## Other shapes

`farheap-bench shapes`, flat out, with following and placing both off and then on. The design was fixed before these ran. Nodes have 256 bytes.

| Shape | M/s | p99, µs |
|---|---|---|
| `list`: 16 nodes, appended with `make_near` | 0.80 → 5.91 | 490 → 91 |
| `tree`: a random descent of eight levels | 0.90 → 1.76 | 373 → 174 |
| `record`: four pointers, of which three are used | 1.00 → 3.45 | 331 → 108 |
| `unfollowed`: only the heads of chains are read | 1.57 → 1.72 | 182 → 165 |
| `scan`: objects that point to old ones, read in their own order, with the pointers unused | 4.32, 4.53 → 1.63, 1.63, before the [next section](#scanning-placed-objects) | 282, 260 → 237, 222 |

The tree fetches 2.2 times as many objects. Following and placing were not timed apart, but for the trial's 0.69 M/s against 0.96 when a server held two thirds of the shards.

## Scanning placed objects

Placed objects have no consecutive positions, so no stream formed, and the scan missed several times in each block of 64 IDs. When an object is made, nothing tells a scan's from a chain's, so
the reader must mend it. These are single runs of 1.5 s at a cap of 256 MiB.

| Reader | Data | M/s | p99, µs | The same without placing, M/s |
|---|---|---|---|---|
| As it was | 1,500 MiB | 1.58, 1.75 | 228, 207 | 4.01, 4.13, with 15% hits |
| A detector of accesses that drift upwards, which fetches 256 plain IDs at a time | | 2.16, 2.22 | 535 | 4.32, 4.53 |
| `PageStream`, which fetches the next page in the order by shard | 1,500 MiB | 2.20, 2.06 | 1,043, 1,121 | 4.01, 4.13 |
| And only one block for every 32 uses: chosen | 2,500 MiB | 2.59 | 215 | 3.27, with 4% hits |

The first detector also made 1,000 random reads of a small heap fetch 1,400 objects. It is in "Stream objects that were placed near others and are read in their order", and left in
"Remove the streaming of objects that were placed near others". `PageStream` asks instead that each shard's IDs come in order, which random reads fail in a heap of any size.

**Some loss remains:** 1.4 IDs are fetched for each object, since a page's unused quarter cannot be told from the rest. Fuller pages would refuse more chains.
The search for a free fetch was the largest item in the profile, with and without placing. It now goes on where it stopped, which has not been timed on a quiet machine.

Two more changes lost at a cap of 64 MiB, where the chosen reader sends 0.31 packets an access and the old one 0.46. Hiding the stream's objects from the other walks, which take a tenth of the reader's time,
made that 0.35. A block for every 16 uses then made it 0.46 to 0.52. We think that fetches run out, and that the other walks ask again for what was dropped.
They are in "Stream placed objects by the page, and spread each kind of them evenly" and "Fetch the next page sooner, and record how placed objects are scanned", and left in "Let the other walks see a page stream's objects, and slow it again".

## Wrong guesses

- **That a page of IDs is close enough for the old prefetcher.** It finds the blocks, but each costs several misses.
- **That threads which scan from random places stay apart.** One that comes upon another's objects runs at the speed of memory, and catches up. The first `scan` showed 8 M/s for that reason.
