# Power loss on real machines

## The question

Do 24 servers in four racks, with real disks and real power loss, keep every [promise](../docs/reference/failures.md#with-disks), and come back in the time that one machine predicts?

One machine cannot say. Its servers share a disk and a few cores, so they do not load side by side. And a killed process keeps the page cache. `farheap-chaos --disk` drops what a server
says it has not synced, but that trusts the server's own account. It leaves etcd's files and the coordinators' notes alone, and has no racks.

## The method

Each server has a virtual machine, a core and a disk of its own, and a capacity of 2 GiB. In three racks, one of them has a second core, with an etcd member and a coordinator. A 25th machine runs the programs.
With fewer machines, servers would share a disk and a power supply again. The pool is deployed by [the manual's steps](../docs/operating/deploying.md), with TLS for etcd's clients, but without the package and systemd.

| Load | What is checked |
|---|---|
| 24 heaps of 1.3 M values, of 128 to 512 B. Each server then holds about 1 GiB. | Every value, after the last fault |
| Four heaps take up to 25 rounds a second. A round is 256 puts and erasures, 256 pipelined updates, 8 groups, 16 reads and a flush. | Each write follows from its number, and a synced record says which rounds were sent and flushed. Every read must give the latest write. A restart or a clone must have all flushed rounds, at most one round in part, and exactly the first so many groups. |
| `farheap-chaos work`, on two heaps | [Its histories](methods/chaos.md#the-result), through faults 1 to 4. Delays are excused only while several servers have failed. |

The faults come in this order, under that load:

1. One server loses power for 3 s.
2. Two in different racks, which share shards of the busy heaps, lose it for 15 s.
3. A rack is restarted on purpose. Then a busy heap is cloned.
4. A rack loses power for 45 s, with an etcd member and a coordinator. The heap is cloned again meanwhile.
5. Every machine loses power, the programs' too. That is repeated 2 s into the drain of two servers.

In faults 1 and 4 the machines are silent meanwhile. In the others they refuse connections.

Last, all heaps and both clones are read, and `farheap verify` compares their copies.

## The prediction

On a busy virtual machine with 32 vCPUs of AMD EPYC, three such servers each had a core, and shared one disk. Each loaded about 1,000 MiB of files in 1.3 to 1.4, 2.5 to 2.8 and 1.5 s, in three restarts of the whole pool.
The pool was healthy after 1.7, 3.0 and 1.9 s. The median is about **700 MiB of files a second**.

| Fault | Predicted |
|---|---|
| Any | No wrong answer, no lost save, no part of a group, no `DataLost`, and no copies that differ |
| One server | No miss over 5 s. Healthy within 2 s of its return. |
| Two servers | The shards that they share are offline, and never lost. Healthy within 2 s of their return. |
| A planned restart of a rack | No flush over 5 s. Under 10% of the rack's 6 GiB is copied. |
| A rack | Every busy heap goes on saving without it. |
| Everything | Healthy 1 s after the slowest server has loaded, with under 1% of the data copied. For 1.1 to 2 GiB of files, that is **3 to 4 s** from the last start. |

Processors differ by up to twice between machines, so a time of up to twice the predicted one counts as agreeing.

## The rehearsal

The faults first ran over loopback, on four cores of that machine, with 24 servers of 192 MiB that held 49 MiB each, and SIGKILL for power loss. There was no violation. Times count from when the status first showed the fault, or in the last row from the start.

| Fault | All up; healthy | Copied | Longest flush |
|---|---|---|---|
| One server | 3.7; 4.3 s | 18 MiB | 0.16 s |
| Two servers | 15.7; 16.0 s | 188 MiB | 15.9 s |
| A planned restart of a rack | 1.4; 1.8 s | 9 MiB | 0.15 s |
| A rack | 47.8; 51.5 s. It was healthy without the rack after 12 s. | 897 MiB, with moves back | 0.57 s |
| Everything | 2.2; 2.2 s | Under 1 MiB | |

Three more runs gave each node a network namespace, two of them with silent failures, and had no violation either. A silent server held up a flush for up to 1.0 s, and a silent rack for 3.5 s.
In one, servers held four times as much, and the whole pool lost power before it had evened out. It was healthy after 7.0 s, of which loading took 6.7, and went on to copy 638 MiB. Moves cannot be told from repairs in that figure, hence the second cut.

The rehearsal found [one bug](bugs/status-hid-the-wait.md), in the status of a new pool. The check failed, as it must, on each of five planted losses: a write, an erasure, a pipelined update, a part of a group, and every disk put back to an earlier image.

## What the run cannot show

Servers write with `O_DIRECT`, and a virtual disk may keep such writes whether or not they were synced, and tear no block. So a missing sync of the log, and torn writes, are still tested only by the simulator and by chaos.
Nor does one worker with 1 GiB show that [loading scales to 16 cores](../docs/operating/sizing.md#disks).

## The result

**Nothing saved was lost, and no answer was wrong. The pool came back in 6.3 s, where 3 to 4 were predicted.** That counts as agreeing, but only just.

This is one run, of 1bb3aa80, on 25 virtual machines with a round trip of 2 ms or more. Some or all had no AVX-512, and their networking used their own cores. The pool held 22.7 GiB.
The load was written again after the rehearsal. Only one planted loss, of two flushed rounds, was tried on the new one.

| Fault | Loading | Healthy, from the last start | Copied | Longest flush of a busy heap |
|---|---|---|---|---|
| One server | 3.7 s | 4.1 s | 3 MiB | 0.52 s |
| Two servers | 5.4 and 5.6 s | 6.8 s | 1.6 GiB, and 3.1 to even out afterwards | 22 s for the heap with offline shards, and 0.21 s for the others |
| A planned restart of a rack | | 7 s from the signal | 6 MiB, or 0.1% of the rack | Under 0.15 s |
| A rack, with the leader | | 22 s after the cut, without it | 5.8 GiB, and 9.4 to even out afterwards | 5.7 s |
| Everything | 2.9 to 6.3 s | 6.3 s | Under 1 MiB | |
| Everything, in a drain | | 6.5 s | 3.6 GiB, with the moves | |

The four busy heaps made 14,394 rounds, and were right at both restarts and at the end. So were both clones and all 31 million filled values, and all 32 heaps' copies agreed.
Chaos recorded 2.0 million calls. It reported nine slow misses and one `Unavailable`, and none once the 23 s in which two servers were away had been marked, as the method says.

- **The wrong guess was the speed of loading:** about 280 MiB of files a second, against 700. So single servers missed their predicted 2 s. In the planned restart, one loaded at 550 MiB/s. We did not measure the disks, so we cannot say whether they or the cores were the limit.
- The protocol did as predicted. The whole pool was healthy 0.3 s after its slowest server had loaded.
- A rack that takes the leader with it holds up saves for about 6 s, of which the election is 4.
- Evening out copies more than it must: 9.4 GiB to give a rack back its 5.8, and 8 GiB while the pool was filled.
- Twice the status showed degraded shards for a second, with every server up and no fault. The cause is not known.
