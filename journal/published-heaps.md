# Published heaps

## The problem

Only one process could read a heap. So 300 readers of a 100 GB table needed 300 clones, or 75 TB with both copies and the repair headroom. It was the worst gap that we met when we tried farheap as a new user would.

## The options

Only the first was built. The sizes of the others are guesses from reading the code.

| Option | Judgement |
|---|---|
| Close a heap for ever, and let many read it | Every complete copy is right for ever. So an old record does no harm, readers need no fencing or levelling, and repair is unchanged. |
| Readers of live snapshots | A snapshot is not logged, repaired or moved, and its two copies can differ in unsaved writes. Curing that would take over 6,000 lines, many in replication. |
| Both | The risks of the second, and two lifetimes behind one interface |

The price is that a reader is never fresher than the last version. `src/protocol/published_heap.hpp` has the invariants.

## Choices

- **The version is in the record's name.** No stored format changes, servers can restore it to etcd, and a leader of 0.6 refuses to open it.
- **A reader is an owner's session with no token.** It has the same datagram channels and the same code for a miss. A hit has no new test: changes are refused by a stage of the gate that is sealed from the start.
- **Publishing waits until no shard has an ousted copy.** Such a copy may hold a write that was never saved, and only a new owner could have it taken back.
- **Readers pull records from the leader,** at most twice a second each, since a reader whose servers have all been replaced must ask it anyway. A server also hands its record over when it no longer has a shard.
- **Readers mend,** since a scan cannot pass a corrupt object until it is mended. With a read-only key the request is only a report: the server finds the damage itself, and asks the other copy as its scrubber would.
- **A lease runs only while the leader could hear a renewal.** Otherwise a leader that was paused, or had lost etcd for a minute, would remove a version under all its readers.
- **A version that this leader published goes as soon as its last reader closes it.** Only a new leader has to wait 60 s to learn who reads.
- **A clone with far objects cannot be published.** Two clones of one heap have the same pointers, so a `Ptr` that outlived one version would read the next. Refusing the second in the reader would have left it unable ever to switch.
- **A reader makes its own scratch heap, with an import's kind of name.** The first design had the program pass one in. Then every query would throw by default, and a reader that died would leave its heap for ever. The pool already removes an import whose owner has gone.
- **Half of the readers swap the copies of all shards,** and do not choose shard by shard. Misses share a packet only if they go to the same server.

## Read-only keys

| Option | Judgement |
|---|---|
| A key name of its own, `TENANT+read-only`, derived from the pool's secret | Built. Generations, rotation, retirement and the news between nodes are all keyed by that name, so none of them changed. Analysts can be revoked without touching writers. No tenant can have the name, so a node of 0.6 refuses it in the handshake, before it could take it for a full key. |
| Derive it from the tenant's key | A tenant could make its own, but a leaked analyst's key would rotate every writer's too. |
| A flag in the greeting, under the tenant's key | Whoever holds the key could leave the flag out. |

Both kinds of node list what such a key may send, and refuse the rest. The tests walk each variant of messages, so a kind that is added later is tried too.

A scratch heap would let the key fill its tenant's quota, so it has none, and `scratch_key_file` lends it another tenant's.

## Width

The width is a suffix of the owner's label. A field in the record would change what etcd, disks and 0.6 store, and a part of the name would make each rise a renaming.

Placement counts preferred and second copies apart, which means nothing when half of the readers prefer each. Widening both roles would have left the gatherer and the balancer undoing each other's moves, so `version_spreader.cpp` counts copies alone, and those two leave such a heap be. The load spreader's swaps were useless for the same reason: it believed that it had cooled the server, and swapped again.

So a hot version now doubles its width instead. In the model pool, readers that want 12 cores start on 8 of 64 servers, and end with none hot. Counting leases would have been simpler, but a new leader takes 10 s to learn them, and idle readers cost nothing. The width never falls by itself, and the next version inherits it, so that an hourly table does not start narrow each hour. Spreading copies data after `publish`, since a draft is placed as any heap is.

## The bound on readers

A connection costs a server 96 KiB, which came out of the room kept for owners' frames, and both kinds of node run out of descriptors. A single bound would deadlock a full house, since a reader opens the next version before it closes the last. So one version may have half of the places. A reader that is turned away waits 2 s, not the usual 200 ms, because each try is a handshake.

## Wrong guesses

- We held that without a leader the record does not change, so servers need not hand it to readers. But it does change under a leader that the reader cannot reach, or one of 0.6. The test with a real standby of 0.6 stalled in one run of two. In the simulator, a reader that is cut off from the leader loses a shard once one copy has moved and the other has died.
- The first run of `reader-rate` showed 2.5 million reads a second. Forming a crew pins the process to the spare core, so every later crew had one thread.
- We first refused any root with a checkpoint's mark, and told the caller to open it. But opening an ordered map only counts it, and leaves the mark until the next change, so that advice never helped. Such a root needs no repair. Each reader now counts it for itself.
- `farheap-sim --publishes` found that a close which overtook a publication left it with no answer, in 4 of 250 seeds.

## Figures

One run of `farheap-bench readers`, on a busy machine and in a build with `-O1`. It has 300 processes and a table of 256 MiB. One of four servers is killed, and a second version is then published.

| What | Result |
|---|---|
| Reads, each checked against its reader's version | 663,296, none wrong and none failed |
| The slowest query of 16 keys | 69 ms |
| The pool's use with no reader, with 300, and after all had switched | 671 MB each time, which is two copies of one table |
| One thread flat out, as the owner and then as a reader | 213,000 and 299,000 reads a second. With a table of 16 MiB, 808,000 and 811,000. The difference is noise. |

`publish` took about 0.3 s after a flush, since it waits for the servers' next heartbeat.

`farheap-bench reader-rate --cap 256MiB --data 3200MiB --length 2s --rounds 4` ran the main job's reads flat out, at half size, with 7 threads and 8 servers on cores of their own. Every answer was right.

| Role | Each run, M/s | Median | p99, µs |
|---|---|---|---|
| Owner | 23.4, 23.3, 24.0, 23.0 | 23.3 | 220–260 |
| Reader | 21.5, 23.0, 22.1, 24.8 | 22.5 | 220–299 |

The reader's median is 3% lower, and its runs lie on both sides of the owner's. Misses and packets for each access are the same. So this does not show that a reader is at least as fast, nor that it is slower. Its wider spread may come from which copies it happens to prefer, which was not looked into.

Two chaos runs of 150 s with `--readers 3`, one of them with disks, had 88 faults, 129 versions and 3.5 million checked answers, and no violation.
