# The closing check of 0.6: records and simulators

A model that wrote none of the code ran these on commit e0157b85, on 7 of 32 cores that were shared with compilers. The load average was 35 to 123.
The records showed no lost data and no wrong answer. Cases aimed at the last changes found two bugs, and five simulator seeds failed. [What changed afterwards](release-check-0.6.md#changes-after-the-check).

## Bugs

| Kind | What happens | Runs |
|---|---|---|
| Wrong answer | A copy of a server's disk, with the same `advertise`, takes over while the first is cut off from the coordinators. The address still leads to the first. Once the copy has filled a shard, the owner reads old values. It is open, and in the README. | It showed in 1 of 1 runs, and in 3 of 3 on a build from just before. Both controls held. 0.5.0 shows it if the copy starts after the cut (1 of 1), and not if before (0 of 2). A first version, whose readers opened the heap anew, showed nothing. |
| Broken promise, new with 0046d171 | With a timeout of 500 ms and round trips of 300 ms, misses threw `Unavailable`, since a timely answer was dropped. 022cb264 mends that. | Of 20 misses, 15 and 16 threw, and none in the control or before that commit. With the fix, on 3a9e0ea9: 0, 2, 0, 2, 1 and 4, at a load of about 60. **The last is over the case's limit of 2.** On 0.5.0: 0, 0, 0 and 2. |

A third case compared 150 random lists with a model after two servers were lost. `for_each_sound` gave no wrong element, and missed no sound pushed one, in 4 seeds. It fails without da3f4cd2.

## Records

A client records every call, and a checker of its own judges the record. Each node has its own network namespace and disk. Three faults were added for the last changes:
`reboot` (quick restarts behind silent links, as the leader changes), `double` (a second process from a disk's image) and `skip` (a server sleeps through a rotation).

There were 56 runs of 45 s, with 67.0 M calls, 17,938 flushes, 998 owners, 102 handovers and 61 clones. 53 held, 3 failed, and none was void or repeated.

| Failed run | Why | Covered |
|---|---|---|
| `servers+full+crash` 7101, load 77 | One guarded write in a full pool threw `Unavailable`, just after a server's pause. | Yes, by the README's row on the reserve |
| `full+servers+crash+handover+steps` 7161, load 45 | 12 calls threw `Unavailable`, beside lost packets, stops and a drain. The 9 that were logged had that same error. | The same |
| `two+full+crash+clone` 7172, load 105 | The heap that fills the pool got `DataLost` after two servers were killed at once. | That loss is allowed. The driver excuses it only for the main heap. |

Three runs that held had a miss of over 5 s, where that bound does not apply: 7115 (5.8 s, blackouts, load 107), 7138 (5.4 s, the owner's link down, load 83) and 7142 (6.6 s, several servers, load 73).
Six had a local write wait 0.4 to 1.9 s. Each had handovers, which make writes wait.

These held: `servers+disk+crash+handover+clone` 7102, `reboot+crash+handover+steps` 7103, `full+stay+kill+crash+steps` 7105, `double+crash+idle` 7106, `upgrade+reboot+servers+crash` 7107, `skip+crash+rapid` 7109, `servers+control+crash+handover+fence+intruder+steps` 7110, `storm+crash+rapid+idle` 7111, `rack+full+crash` 7113, `short+servers+crash` 7114, `full+disk+blackout+crash+clone` 7115, `etcd+reboot+crash+crowd+idle` 7117, `quake+outage+intruder+fence+handover` 7118, `swap+disk+crash+clone+keep` 7119, `corrupt+crash+steps` 7120, `two+crash+steps+clone` 7122, `rolling+disk+crash+handover` 7123, `double+crash+handover+steps` 7124, `quota+servers+crash` 7126, `huge+flap+disk+crash` 7127, `storm+olddisk+oldetcd+crash+idle` 7128, `skip+disk+crash` 7130, `forget+disk+crash+idle` 7131, `rot+crash+clone` 7132, `sick+crash+handover` 7133, `twin+crash+steps` 7135, `full+stop+disk+handover+steps` 7136, `short+slow+crash` 7137, `mtu+link+fds+crash` 7138, `move+servers+crash` 7139, `reboot+tuned+crash+rapid+idle` 7140, `mayhem+crash+idle` 7142, `full+huge+pause+crash` 7143, `upgrade+disk+leader+stop+crash+handover` 7144, `odd+chain+servers+crash+clone` 7146, `full+cut+leader+handover+clone` 7147, `outage+intruder+leader+crash` 7148, `big+kill+crash` 7149, `storm+forgetter+crash+idle` 7151, `toggle+trade+crash+idle` 7152, `thread+stutter+crash` 7153, `full+stay+rolling+disk+crash` 7155, `fast+servers+crash+handover` 7156, `reboot+double+etcd+crash+idle` 7157, `full+reboot+crash` 7162, `full+stay+quake+crash` 7164, `full+etcd+crash+clone` 7165, `skip+leader+crash+handover` 7167, `reboot+oldetcd+storm+crash+idle` 7168, `full+rack+disk+crash+clone` 7169, `upgrade+reboot+crash+rapid+idle` 7171, `servers+drainer+crash+rapid+steps+clone` 7174, `storm+acceptor+crash+idle` 7175.

Two trials on earlier builds came first. `servers+full+crash` 7001 failed as 7101 did, and `reboot+double+skip+crash+idle` 7002 held.

**Slow flushes with disks.** In 7103 a flush took 17 s, and two handovers were refused after 33 s, one of them wholly in a healthy pool. Seven short runs with no fault of the pool followed (7201 to 7207), and all held.
With disks, busy groups and a budget of 96 MiB, the longest flush took 2.9 to 19 s, and one more handover was refused. In one run no flush ended. It took 2.0 s without disks, and 1.5 s without groups. The load was about 75 to 110.
No promise bounds that time, but a takeover fences an owner that cannot flush in 30 s. A small program took at most 1.5 s, and 0.9 s on 0.5.0. The cause was not found.

## `farheap-chaos --all-scenarios --seconds 60`

All 16 runs had no violation. The longest miss took 960 ms.

| Options | Seeds | Calls | Faults |
|---|---|---|---|
| None | 7104, 7121, 7141, 7163 | 9.8 M | 101 |
| `--disk` | 7108, 7125, 7145, 7166 | 9.7 M | 106 |
| `--racks 3 --servers 6` | 7112, 7129, 7150, 7170 | 8.4 M | 100 |
| Both | 7116, 7134, 7154, 7173 | 8.6 M | 86 |

## Simulators

Seeds lay between 710000000 and 710186149. None of the failures was tried on the real programs.

| Program | Seeds | Modes |
|---|---|---|
| `farheap-sim` | 35,950 | 2,800 each: plain, disks, clones, clones with disks. 1,050 each: a full pool, alone, with disks, and with disks and clones. 2,400 each: absences, racks, forgets and losses, each without and with disks, and accepted losses. Racks and forgets had absences too when they had disks. |
| `farheap-program-sim` | 6,420 | 560 each: plain, loops, disks, handovers, closes, exits. 480 each: dropped calls, disks with handovers and closes, and the mixes `list`, `owners`, `small-cache` and `groups`. 180 with `--twice`. |

14 seeds of `--losses --disks` were counted as meeting a known bug, and 5 others as losing two copies.

| Failing seed | Message | In the README |
|---|---|---|
| `710089125 --full-pool` | the heap takes 1983562 bytes, and the pool's limit is 1966080 | Yes: a full pool passes its limit by up to 4%. |
| `710097302 --clones --disks` | DataLost in shard 0 for keys 0 2, of which a copy survives | In part. One copy is corrupt, and the other server lost power with a write in flight, as in the row on a crashed owner's overwrite. But this owner lives, and a clone gets the error. |
| `710126343 --clones --disks` | DataLost in shard 1 for keys 1, of which a copy survives | The same |
| `710024052 --forgets --absences --disks` | a server that was asked to stop never did; 2 of its shards have no other complete copy that is sure to stay | No. A shard is written to while lost, and the server with that part gets an empty disk. After the operator's commands the dead disk stays a member, the repair never ends, and calls hang. |
| Program simulator, `710094043 --handovers` | small-cache #635 put 1 1092 threw with no cause: cannot allocate 605 B in heap 'heap': a server is full, and the pool did not make room in time | No. The program is cut off while it waits for credit, and gets `PoolFull` in place of `Unavailable` at its timeout of 300 ms. |
