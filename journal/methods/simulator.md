# How the pool's simulator tests

This is what it does and what it leaves out, as of release 0.7. [The manual](../../docs/internals/testing.md) says how to run it.

There are two. `farheap-sim`, on this page, checks the protocol. [`farheap-program-sim`](program-simulator.md) runs the runtime and
the containers over the same simulated pool.

`farheap-sim` runs the production session, replica, store and coordinator in one thread, with a
simulated network, clock and etcd. One seed always gives one history.

It prints each failing seed, then a JSON object, and exits non-zero if any failed. A seed replays only
on the same commit. With `--disks` it needs the same compiler too, since GCC and Clang make the two draws of `Nemesis::spoil_disk` in opposite orders.

## One seed

A seed picks 2 to 6 servers, 1 to 3 coordinators, 1 to 6 shards, the network's delays and about half of
the kinds of fault. Owners then write, erase, read, scan and call agents for 12 simulated seconds, under
about 30 overlapping faults.

| Target | Faults |
|---|---|
| Servers | kill, power loss, restart empty, pause, stops for half of the time, drain, a request to stop (to one or to all), a corrupt object |
| Coordinators | kill, pause |
| etcd | outage, lost answers, late commits, an old or empty backup at any moment, and that with every coordinator restarted and the holders silent |
| Owners | crash, crash with a write on one copy, that beside a paused server whose twin then dies, pause, close, a rival with or without a stated silence, a takeover. Every other restart is on another machine. No plain open may replace a living owner. |
| Network | one-way and two-way cuts, isolated hosts, rejecting firewalls, broken streams, delay, and lost, repeated or reordered datagrams |

A model that knows only the promises checks every read: nothing older than the last save, nothing
never written, and no change of mind about a crashed owner's unsaved writes. When the faults stop,
every call must end, every key is read from each copy, and every shard must get two equal copies. No tombstone, stray copy or credit may
be left, and for five heartbeats in a row no other timer may wake an idle session.

Every record that reaches etcd is checked too. None may leave out a running server's copy that is a shard's last whole one,
even if the servers that the order counted on have died while it was on its way. A server with no disk may not stop while a shard that is not lost names it; in a pool of two, or a full one, it gets the extra server that it asks for. Twice a second, each member that is complete on record must hold every saved write, unless its server doubts the copy.

`DataLost` is allowed for a key that is corrupt on two servers at once, or whose only sound copy a fault or an operator has taken. That ends when a later write to it is saved. Every other corrupted key must be mended by the end.

The pool's limit is checked after every event: two copies of the heap, less a journal that a server has lent room for, must fit in the capacity less the
repair headroom, give or take a 64th of a server for [claimed credit](../../docs/internals/coordinator.md#space).
With `--full-pool` the servers have 1 MiB, and owners keep writing new keys through all the faults, some
of them seconds after they were paid for. With `--clones --absences` too, 2 of 3,800 seeds pass the tolerance.

## With disks

With `--disks`, servers run the production log on simulated disks, which lose, tear and reorder what was not synced. In one seed of four only some have one, and the others may get theirs meanwhile.
It combines with `--full-pool`, and adds these faults to the rest.

| Target | Faults |
|---|---|
| Power | Cuts of any servers at any time, and of the whole pool with or without its owners |
| A disk | Old by seconds or by one batch, empty, damaged anywhere or at the end of its log, full, failing a sync, or failing reads for one start |

One disk at a time is old, empty or damaged, and only while the others hold every saved write, though their servers may be off. If the pool then waits for an operator, the simulator runs `forget` and `accept-loss`, and
audits as usual. That is one seed in eight, and a violation for a shard that has lost no copy since it last had two. etcd goes back only while every disk is sound and running. `DataLost` is allowed for a key
that is [corrupt in a version which a restarted copy lacks](../../docs/reference/failures.md#with-disks), once the owner who wrote it has gone, unless a complete member has it sound.

`StrangersAtRandom.*` has random runs of its own: beside the servers of a second pool while nodes restart and etcd goes back, and with two servers that take turns on copies of one disk.

## With absences

With `--absences`, about half of the faults take a server away for long enough to be replaced: by a pause, and with `--disks` by a stop or a power cut too. Another fault often falls within its
[catching up](../../docs/internals/catching-up.md), and each read is made of every copy. `catch_ups` counts the shards that a server has rejoined with its old copy. It combines with the other options.

## With an operator

With `--forgets`, an operator keeps running `server forget` on servers that are only away. `DataLost` is then allowed while the owner's record calls the shard lost.
Every other read must be right, and every shard must be whole at the end. With `--accepts-losses` as well, it runs `accept-loss` at random moments. Any copy may then be given up, the pool may need the command again,
and a shard that stays lost is only read. Neither command runs while etcd is behind, nor `accept-loss` while a disk is spoiled: [that can give old values](../operators-word.md).
About one such seed in 1,000 fails on a known issue.

## With losses

With `--slow-disks`, a third of the faults make the syncs of one disk, some or all take 0.1 to 2 s.

With `--failing-stops`, the pool has four heaps, and each server one to three workers. Over half of the faults have a disk hang and then fail, in a rolling restart or a repair, while programs reopen their heaps. No fault destroys data, so the three other heaps have no excuse for any loss. It [finds 0.7.0's mispaired page](../paired-replies.md#the-simulator).

With `--losses`, a server may lose its memory or its disk though it has a shard's last copy. That shard may then throw `DataLost` while its record calls it lost, but never give an old value. The other shards are audited as usual.
A server that names a destroyed disk as its reason not to stop gets that disk forgotten again.

Such a seed can reach two known issues, and is then counted in `seeds_that_met_a_known_bug`. In both, the pool must first wait 25 s for an operator.

| What is left | What is expected |
|---|---|
| Of a shard, only an old disk, or one whose log was damaged | If etcd has a later sync count than the image, there is no excuse: the heap is sealed, or right. Otherwise its keys may lack, after `accept-loss`, what was saved since the image or in the second before the damage. |
| Of the heap, nothing on any server or in etcd | Its name would open as a new heap, so the seed ends with no audit. |

## With racks

With `--translates`, one coordinator's messages go through the translator for release 0.6, both ways.

With `--racks`, the servers are in two or three failure domains. Faults also pause a whole rack, and restart a server where nobody can dial it. A seed fails if the leader calls the pool healthy for 4 s while
some shard lacks two usable copies in different racks, or if it never does once the faults have stopped. It combines with the other options.

## With clones

With `--clones`, up to three readers at a time take and read [snapshots](../../docs/internals/protocol.md#snapshots), and are sometimes killed, paused or cut off from a server. While one is being taken, the owner makes a chain of
writes, each after the last is saved. The model requires one instant of the call at which every key's value had been written, and no later one saved. When the faults stop, a snapshot must succeed,
and no server may keep any. It combines with the other two options. The writing of the new heap is left to `tests/cli/`.

## What it leaves out

- Without `--losses`, a server loses its memory only when the others hold every saved write, so `DataLost` is a violation.
  An order that was already on its way can still leave a shard with dead members and a whole ousted copy. The pool must go back to
  the copy unless the owner has gone too, who alone knew it to be whole. Later owners may then get `DataLost`, in that shard alone and only while it lasts. Such a seed, one in about 4,000, is counted
  in `seeds_that_lost_two`, and that shard is only read. About one seed in 20,000 still fails, on a known issue or by a stall.
- A copy that [cannot roll back](../../docs/internals/protocol.md#taking-back-unsaved-writes) is not excused.
- A released copy does not count as one, since it may be erased at any moment. No server dies while etcd lacks the newest record.
- Servers are not asked to stop while etcd is behind or before the heap exists.
- Drains are cancelled before the final checks, so no seed shows that one ends. Forced sequences do.
- A leader in doubt gets `pool recover` once it hears every server that is left. A doubt is a violation unless etcd has gone back, or has restarted under a coordinator with no note, or half of the witnesses are gone. If the pool
  then waits for servers that have died, the simulator adds `--force`, runs `heap adopt` or `accept-loss` if the leader then holds the heap back, and audits as
  usual. That is one seed in about 500, counted in `seeds_that_needed_an_operator`.
- There is one heap, each server has one worker, and only `--full-pool` fills the pool. The runtime and its threads
  are left to the [program simulator](program-simulator.md), and TLS and real sockets to [`farheap-chaos`](chaos.md).

## Forced sequences

`sim_test` (`tests/sim/hazards/`) drives the same parts through chosen faults: half-written objects,
late packets, empty restarts, repairs that race or die, deaths in a move, last copies,
one-way cuts, paused coordinators, lost shards,
a lone server, a full pool, recalls of credit, corrupt copies, and an etcd that goes back.

## Planted bugs

Replication's three safety rules live in `src/protocol/safety_rules.cpp`. `farheap-sim-planted` links wrong ones
in their place, so no released program has a switch. `Simulator.Catches.*` requires that the first seed
to fail does so with a wrong read, when `--trust-copies` turns off the look into the servers. With that and `--seeds 500 --most-failures 500`:

| `FARHEAP_PLANTED_BUG` | Bug | Seeds that fail |
|---|---|---|
| `one-ack` | A write is saved after one acknowledgement. | 198 |
| `incomplete-read` | A filling member answers reads by itself. | 83 |
| `no-levelling` | An attach does not level the copies. | 34 |
