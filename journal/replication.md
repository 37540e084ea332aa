# Replication: the owner drives it, and versions make it order-free

## The problem

A write must be on two servers before its local copy may go, at up to a million records a second, and
no failover or restart may show an older value. A packet costs 4.5 µs a side, so whatever is done has
to be done for hundreds of records at a time.

A heap has one owner. That process already knows the order of its writes, so there is nothing for the
servers to agree on.

| Option | Why not, or why |
|---|---|
| Consensus for each shard | Three copies, and a leader to order writes that are already ordered. |
| Primary and backup | Halves the owner's sending, but the primary then encrypts and sends on the core that answers misses. Each shard has its own backup, so one frame in becomes several small ones out. |
| The owner sends to both | One hop, and servers never wait for each other. The owner pays twice. Chosen. |

Only the last was built. What it costs is measured below.

## A log, or merging by version

A log for each shard needs gap detection, a snapshot and a log position for each repair, and
truncation at attach. Giving each object a version (owner epoch, number) and letting the higher win
makes a resend, a repair page and a live write the same operation, in any order. The price is 12 bytes
an object, and tombstones.

Forgetting a tombstone is then the one dangerous step, and it takes two rules. A member ignores writes
at or below its watermark, or a late repeat would bring the object back. And it keeps tombstones while
the shard has a filling member or an ousted copy.

## Attach

A crash can leave a write on one copy. If the next owner reads it there and that server dies, time runs
backwards. Comparing the copies would take as long as the heap is large. But every uneven object is
above the watermark on the member that has it, so the owner reads just those tails and writes the
newest of each again. Rolling forward needs no undo values on the servers.

Two cases were not in the first design.

**A crash during levelling.** The natural watermark for a new stream is (new epoch, 0). It is above
everything that the old owner wrote, so the first levelling frame would empty the tail, and a second
crash would leave the rest uneven with no evidence. The watermark stays at zero until all levelling
writes are saved.

**An ousted copy has a tail that nobody can read.** A is paused, holding the dead owner's last write.
The new owner levels B and C, and reads the older value. B dies, C finishes its repair from A, and the
value changes with no write. There were three ways out:

| Option | Cost |
|---|---|
| Discard A at attach | Turns a pause and a death into `DataLost`. |
| Keep undo values until each write is saved | Memory and a copy on every overwrite, for a triple fault. |
| Wait for the repair before the first read | A restart during a repair is as slow as the repair, and needs two servers. Chosen. |

Waiting is harmless with the heaps of a test, but at terabytes a server it would keep every restarted
process out for many minutes after each failure. Most of those waits are needless: if the owner lived
to save all that it had ever sent to A, then A holds nothing uneven. Only that owner knows, so it now
says so to the servers, as it does after a clean close. The statement is true whichever server repeats
it, and losing it costs only the wait.

That left a process and a server that fail together, which at real size kept the program out for 4 to 11 minutes. Discarding A after half a second
fixed that, and made a pause and a death `DataLost` again. The second option [turned out cheap](ousted-copies.md), and is what runs now.

## Is each rule needed, and would a test say so?

Before the owner's statement was added, each was removed in turn, and run against 4,000 seeds of [the simulator](methods/simulator.md) and its
forced sequences.

| Rule removed | Seeds that fail | Forced tests that fail |
|---|---|---|
| Unsaved writes go to a new member too | 81 | 2 |
| Tombstones stay during a repair | 8 | 1 |
| Writes below the watermark are ignored | 1 | 0 |
| Attach waits while a copy is ousted | 0 | 2 |
| The watermark waits for levelling | 0 | 0, then 1 |

Random faults find the shallow mistakes and miss the deep ones. The last row is the lesson: a test for
a crash during levelling existed and passed with the rule gone, because its tail fitted in one frame.
It now has a sibling with ten frames.

## What the simulator found

Its first 8,000 seeds failed 65 times, while the same code passed its tests on a real pool. Some of
those were faults beyond the promises, which the simulator now avoids. The rest:

| Symptom | Cause | Now |
|---|---|---|
| `DataLost` with a live copy | A dead server's join reached a paused coordinator late, and so its successor seemed to be the one replaced. | A server is gone only after its successor's next heartbeat. |
| `DataLost` after one death and two pauses | An ousted server was admitted again and wiped, just as the survivor died. | It keeps its data. The tombstones kept during a repair already made that safe. |
| Space never came back | A server missed the record that dropped it, and was sent no more. | Its next report gets it the record. |
| `HeapInUse` for a dead owner | Its queued requests counted as an answer. | Only an answer to a ping counts. |
| A second heap of one name | An open beat the heartbeats after etcd was emptied. | Creation waits for them. |
| Saves stopped for good (a forced test) | A server that was heard by the coordinator but could not hear it kept saying "behind". It answered, so nobody reported it. | Staying behind counts as unreachable. |

Five of the six were in failure detection and clean-up, and none in streams or levelling. The guess had
been the reverse.

One hole seemed to have no fix. If etcd goes back while every holder of the newer record is silent, that
looks exactly like an ordinary failure under the old record. Other nodes can tell the two apart: see
[witnesses](witnesses.md).

At 4cd053a, `--seeds 100000` passed from `--seed 7500001` and from 7600001, with 6 million faults and 228 million
reads checked. At c7a4d20 the three planted bugs failed 147, 71 and 37 seeds of 500.

## What a write costs

From `perf` on `farheap-bench write-stream` (32 vCPUs of AMD EPYC, a shared virtual machine, loopback),
in nanoseconds for each 256 B record sent to two copies. The machine was busy, so these are the ranges
of three alternating runs.

| | Cipher | Waking servers | Other kernel | Copies | farheap | Other |
|---|---|---|---|---|---|---|
| As built | 174–227 | 133–152 | 218–253 | 73–153 | 66–92 | 53–69 |
| 128 KiB to a system call, not 64 | 182–234 | 126–156 | 324–374 | 92–171 | 77–111 | 60–73 |
| Servers polling between batches | 169–220 | 50–75 | 225–345 | 76–186 | 53–96 | 53–68 |

The session's own work is a tenth, so there was little to tune. A frame is just over 64 KiB about half
of the time, and saving the system call for its tail looked like a sure gain. It was worse in all three
runs, and was dropped. Polling is a real gain, and a server does it in the second after any read.

What matters is the batch. At 64 KiB a record costs 1.2 to 1.5 µs instead of 0.6 to 0.9, which puts a
frame and its answer at about 20 µs. Halving the rest would mean sending each byte once, which is the
primary and backup of the first table.
