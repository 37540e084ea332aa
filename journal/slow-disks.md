# Slow disks are no failure

## The problem

With 300 ms added to every sync of five servers, and nothing else wrong, reads all but stopped. A model-run test of 0.6.0 found it. A server's heartbeats, acknowledgements,
pings and welcomes all wait for its log's sync, so to everyone else a slow disk looked like silence:

- The owner reported a server after 250 ms without an answer, and the leader replaced it after 2 s of that, by a server that was just as slow. Then it replaced the other member, and the replacements.
- Heartbeats that came 750 ms apart had the server called down.
- The owner redialled a link that had been idle and now seemed dead. The new welcome waited for the disk, and so did the reads.
- Agent calls go only to a server that has lately answered, so they waited too.

## The design

`src/coordinator/state/disk_watch.hpp` has the rules.

- An owner sends an `UrgentPing` behind a late request to a server with a disk. Its answer goes round the sync gate, as the refusal of a read now does. While pings are answered the link stays, reads go there, and the owner's report says so.
- A coordinator probes a server whose heartbeat is late, or that an owner reports. The server answers at once, and again after a sync. If that takes 100 ms, all disks are timed, ten times a second, until 2 s after the last trouble. A sound pool sends no probe.
- A disk counts against its server only if half of the others sync four times as fast. Late heartbeats then have it called down, as soon as before. Late acknowledgements alone make it *slow*, of which only two, or an eighth of the pool, can be in 30 s.
- Its copies go only to a server that has just shown such a speed, and a shard keeps its last member that answers reads. It is probed, and avoided, until a sync is fast.

## Options

| Option | Why not |
|---|---|
| Longer timeouts | A dead server would be replaced later, and a slower disk would start the same storm. Not built. |
| Heartbeats go round the gate | The leader drops copies on a heartbeat's word, which a power cut could then take back. Not built. |
| Servers report their last sync's time | An idle server has none, and that is where shards would go. Not built. |
| Every owner's `Ping` goes round the gate | Built first. The power-cut tests use a ping to learn that a record is synced, and failed. A new message leaves the old one its meaning, and goes to no server of 0.6. |
| Down if any one server is faster | One server with no disk would condemn all the others. Not built. |

## Figures

Five servers, 40 MB under a budget of 16 MiB, about 770 reads a second beside flushes. One run each on a loaded machine.

| Added to each sync | | Reads in the last 20 s | Longest read | Shards with no complete member, of 64 | Ousted copies |
|---|---|---|---|---|---|
| 300 ms | Before | 38 | 3,957 ms | 61 | 757 |
| | After | 15,466 | 8 ms | 0 | 0 |
| 1 s | Before | 15,394 | 7 ms | 0 | 0 |
| | After | 15,426 | 8 ms | 0 | 0 |

The run with 1 s showed no storm before either, probably since all servers fell silent in step, which condemns nobody. In the simulator, where they drift apart, 700 ms and 1.5 s had servers replaced.
The parts were not measured one by one.

## Wrong guesses

Each was found by running the hazard tests from ten seeds, or by reading a trace.

- A late heartbeat ended an owner's run of complaints, so with slow disks a server that was truly cut off was never replaced. A server that answers probes now counts as heard.
- A server that was down for its disk was given its shards back with its next heartbeat, and lost them again. Hence the avoidance.
- The probes of such a server held up its own heartbeats, and had it called down every 7 s. With no copies, it no longer counts as late.
- As disks with syncs of 8 s recovered, the first to finish had forgotten its earlier syncs, and condemned the others. That memory now stands still during a sync.

## Found on the way

- **Descriptors.** A server with none can neither dial nor be dialled, so in a new pool the others' failed dials had it called unreachable. It now tries to open one with each heartbeat, and says so for 10 s after a failure. Dials prove nothing meanwhile.
- **A stuck check.** The new messages shifted the simulator's draws, and `OldTail.IsNotSavedAgainBesideADamagedDisk` failed. It had done so from 14 of 40 seeds. Writes wait for a member whose check is stuck, yet it was replaced only as in a planned move.
  It now takes any replacement, and the test fails from 1 of 40, in its set-up.
- **A sealed heap.** In seed 68 of `--disks --slow-disks`, one disk was replaced and another's log garbled within 250 ms. The leader had noticed neither, and paired the two in a shard. Nothing was saved to them, but no node could know, and `accept-loss` sealed the heap.
  That mode allowed the seal in this case, until [a second reading](changed-tests-0.7.md#changed-with-slow-disks). When the seed met the case again, [the leader could know](bugs/lost-disk-that-saw-no-order-seals-a-heap.md).

## What still waits for a disk

- A new connection's welcome, and so an open, or a read after a link has broken.
- A read from a shard with no complete member, whose pulls wait at their source.
- A miss that finds the budget full of unsaved writes.
- A program of 0.6 cannot say whether pings are answered. If it is cut off from a server whose disk is as slow as the rest, that server stays until the disks recover. Under a leader of 0.6 the storm is still possible.
