# Bounding a server's memory

Timings here are single runs on a shared virtual machine that was also compiling, so only their order of
magnitude means anything. The byte counts do not depend on that.

## The problem

`capacity` counted footprints, and nothing else. Four servers of 1 GiB, each in a cgroup of 1.1 GiB, were
filled with objects of up to 60 MiB. When one died, the kernel killed the other three, and 187 of 192 shards were lost. Separately, 50,000 maps of
16 entries took three servers of 64 MiB to 222 MiB each.

| What lay outside | How large |
|---|---|
| The buffer of a frame that is arriving | 65 MiB for each connection, and a repair has four for each worker |
| A reply, which copied its value | The same |
| The new copy of a value, beside the old one and the frame | 64 MiB |
| Pages of a repair that were asked for while there was room | 4 × 64 MiB, and they stayed |
| Freed buffers that glibc kept, and freed pages that the store kept | 64 MiB a thread; seconds of use |
| A table for each container in each shard | About 350 B |
| Tails, tombstones, heaps, connections, handshakes | No limit |

The margin that had to hold all of it is 102 MiB, and one 64 MiB overwrite took 128.

## Options

| Option | Verdict |
|---|---|
| Take the buffers out of `capacity` | A server of 64 MiB would hold nothing, and every pool would shrink. |
| Sample the process's RSS, and refuse when it is high | It sees everything, but late: one frame is two thirds of the margin. It also means nothing under a sanitizer or in the simulator. |
| Receive large values straight into the store's pages | The best for speed, but every decoder would have to work on pieces, and agents need whole values anyway. |
| Count, and admit each buffer before it exists | Chosen. Only this one was built. |

Four things make the count fit.

- **Replies borrow.** Whole pages never move, so a reply takes a reference to each. Reads then need no memory,
  and two full servers that repair from each other cannot wait for each other's buffers.
- **A frame is freed as it is copied**, a huge page behind, when memory is short. An overwrite takes 66 MiB.
- **Spare pages go back one at a time**, only at the bound. This is what [the store](server-store.md#giving-memory-back)
  avoided, since it splits huge pages. `MADV_COLD` forces the split, which the kernel would otherwise put off.
- **Tables and logs live in the store's pages.** With `malloc`, memory freed by a million tables might never
  serve objects, and no count could say.

With three programs filling, overwriting and reading such a pool for 25 s, and a server lost after 10:

| Fault, workers | Highest RSS of a survivor (bound: 1,124 MiB) | Highest charge to its cgroup (limit: 1,126) | Wrong, lost or unsaved |
|---|---|---|---|
| Killed, 1 | 1,101 | 1,085 | 0 |
| Paused, 2 | 1,116 | 1,100 | 0 |
| Killed, 4 | 1,109 | 1,094 | 0 |

The longest call took 7 s, which includes waiting for the pool to say that it is full.

## What went wrong

**A bound can strand a prepaid write.** A program had paid for 60 MiB on the server that died. The replacement
had been repaired to 97%, and refused the write for ever. The old code took it, and overshot. The leader did
nothing, because the pool as a whole was full. Now the server reports a refused write as used space. That
stalls its repairs and makes it the fullest server, and the leader relieves any server that is over its capacity.

**Counting tables on the server is not enough.** A program with a large budget gets credit for 72 B an entry, and
its flush then needs 390. So the owner prepays a table with a container's first allocation in each shard. It
cannot know whether one exists, so the next barrier settles the deposit. The 50,000 maps now end in `PoolFull`
at 10,882, all saved, with servers at 61 MiB. One shared table for small containers would make them cheap as
well as safe, but a container's move out of it would race with readers that take no lock. It was not built.

## Key logs

A shard's tombstones wait in a log until its repair ends. That log was one buffer, doubled under the shard's
lock. Over 20 million pushes, the longest took 1,102 ms. As a chain of chunks it took 4 ms. A push then
allocates at most one page, so that was probably a lost core.

## What remains

- An agent needs twice its largest value. A nearly full server of under about 4 GiB refuses one on a value over 32 MiB.
- The kernel's socket buffers are not counted. Setting their size would turn off TCP's tuning of it.
