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
- **Readers pull records from the leader.** The first design had servers hand them over. But a reader whose servers have all been replaced must ask the leader anyway, and without a leader the record does not change. So there is one way, at most twice a second for each reader.
- **Readers mend.** The first design had the server ask the other copy. A scan cannot pass a corrupt object until it is mended, and a reader has the tenant's key in any case. A read-only key will need the first design.
- **A lease runs only while the leader could hear a renewal.** Otherwise a leader that was paused, or had lost etcd for a minute, would remove a version under all its readers.
- **A version that this leader published goes as soon as its last reader closes it.** Only a new leader has to wait 60 s to learn who reads.
- **A clone with far objects cannot be published.** Two clones of one heap have the same pointers, so a `Ptr` that outlived one version would read the next. Refusing the second in the reader would have left it unable ever to switch.
- **A reader makes its own scratch heap, with an import's kind of name.** The first design had the program pass one in. Then every query would throw by default, and a reader that died would leave its heap for ever. The pool already removes an import whose owner has gone.
- **Half of the readers swap the copies of all shards,** and do not choose shard by shard. Misses share a packet only if they go to the same server.

## Wrong guesses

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

`publish` took about 0.3 s after a flush, since it waits for the servers' next heartbeat. A reader has not been timed on the main job's reads.
