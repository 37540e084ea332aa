# How a server catches up

These are the rules in detail and their reasons, as of release 0.7. [The manual](../../docs/internals/catching-up.md) has the outline.

Copying terabytes because a server was away for seconds would be a waste. So a server that comes back with its copies, from silence or [from its disk](restarts.md), gets its places again and pulls only what it missed. The leader's side is
`src/coordinator/repair/catch_up.cpp` and `departure.cpp`. [Operations](../../docs/operating/operations.md#stopping-a-server) says what an operator does, and [Measurements](../figures/pool.md#catching-up) what it saves.

## While it is away

It is [ousted](../../docs/internals/coordinator.md#repair) as promptly as any server that fails, and saving goes on. The member that takes its place is its *substitute*. That takes every write, but pulls nothing while the server is *awaited*.
So each saved write is still on two servers, but the older ones are on only one that runs.

The repair also starts at once when:

- the shard's complete member fails, or the owner has twice in a row failed to reach it;
- a member is being drained;
- an earlier substitute has writes that only the complete member shares, and is neither up nor awaited itself;
- a member's [tombstones](../../docs/internals/server.md#memory) near their limit;
- the server has been back for 5 s, and its copy has not passed or cannot be used;
- the leader is a coordinator that started after the server had gone, once it has run for 10 s.

`farheap status` marks a server as `awaited`, and counts its shards as degraded.

## A planned stop

1. The server waits until each of its copies has a complete twin, neither unchecked nor missing, on a server that stays, and until those twins have checked their checksums.
2. It *steps out*: substitutes take its places while it still runs, so no write waits for a verdict.
3. The leader lets it go.

If the others lack the room to hold its shards whole, it first waits for any server that is expected back. With none, it goes all the same, and saving waits for its return.

## When it is back

It replaces its substitute, however far that has pulled. Once a substitute is complete, the old copy is dropped instead.

| Its copy | First |
|---|---|
| Came from a disk | Passes the [comparison](restarts.md#the-comparison). An old or damaged one never does. |
| Was [set aside](../../docs/internals/protocol.md#taking-back-unsaved-writes) by a new owner | Rolls back |

It is then a filling member, and answers no read by itself until it has caught up. If nothing was saved meanwhile, it is complete at once. A server that is avoided, or that the owner cannot reach, is not taken back.

## What it pulls

A copy remembers its watermark from when it last held every saved write. It asks the complete member for the objects and tombstones above that, with `PullNewer`. The source walks the whole shard, and sends only those.
It has every tombstone, dropped containers' too, since members forget none while the record names an ousted copy.
A server that is over a quarter full pulls the drops first. A copy that still lacks room reads the rest of the shard for its tombstones, and then goes on.

A server pulls a shard whole if it restarts in the middle of catching up or if the shard has been lost meanwhile.
A substitute does so if the returned disk cannot be shown to be recent.
