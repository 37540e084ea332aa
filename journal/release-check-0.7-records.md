# The closing check of 0.7: records

A model that wrote none of the code ran these. Clients use only the public API, and record each call before they make it. A checker of its own judges the record.
Each node has its own network namespace, and each disk and flash file its own ext4, so cuts and power cuts are the kernel's.
[The patch](release-check-0.7-records.patch) makes the whole rig in an empty folder, and its README lists the scenarios' words.

**No run showed lost data or a wrong answer.** The final pass had 87 runs of 60 s, at a load of 51 to 229. They made 209 M calls of owners and 79 M reads of 318 published versions, with 31,897 flushes, 1,815 owners, 205 handovers and 204 clones.
About 30 M visits were bound by an earlier one's order alone, 261,000 nodes had come unasked, servers read flash 5.3 M times, and 52,501 of its pages were damaged.

80 of those runs held, and 7 failed. Five met the known issue of a guarded write in a full pool, one a [new known issue](#found), and in one a slow disk was replaced late. With one fault at a time, the longest miss took 1.3 s. In runs with no handover or takeover, a local access took at most 0.05 s.

The simulators then led to two fixes, to clones (548ce328) and to the check of a restarted disk (a5b4be07). Twelve runs of 40 s with clones, exports and old disks followed on b10a7f3f, and all held.
The records had found neither bug, and no run has `accept-loss` after a disk's loss, which the second needs. So these runs show only that the fixes broke nothing that is checked here.

## The promises

| Promise | Checked by | Words |
|---|---|---|
| P1: one failure loses nothing saved, and an object that is not local is saved | Each later owner must find every write that a flush or an eviction covered. `DataLost` is a violation. | `servers`, `rack`, `corrupt`, `polite` |
| P2: a process reads its latest write | Each key of twelve containers is a linearizable register, through plain calls, tasks, groups, pipelines, loops and scans. A call that threw never shows. | All |
| P3: a flush survives a crash | As P1, after `SIGKILL`, `close` and `exit` | `crash` |
| P4: a full pool throws, and drops nothing | A second heap fills the pool. `PoolFull` with room left is a violation. | `full`, `quota` |
| P5: a miss takes under 5 s in a failover | The longest miss of owners and readers, in each run with one fault at a time. There `Unavailable` is a violation too. | `servers`, `leader` |
| P5: local objects never wait | A thread times a local object. **It is only reported,** since a loaded machine stops any thread for as long. | All |
| After a crash, groups are whole and in order, containers are valid, and no pointer dangles | The next owner reads everything | `crash`, `steps` |
| A clone or an export is one instant | It is judged as a restart at some instant of the call | `clone`, `keep` |
| A handover saves all, and a takeover fences | The same, and no call of the old owner succeeds after the new open | `handover`, `fence` |
| New: silence never takes a heap, and a crash frees it | An open or a request for a handover must fail beside a paused or cut-off owner. `HeapInUse` after a crash in a healthy pool is a violation. | `intruder`, `crash` |
| New: etcd comes back old or empty | Nothing is lost after `pool recover`. A pool that asks for it with a sound etcd is a violation. | `etcd`, `oldetcd` |
| Power cuts, and an old, empty, full, failed or hung disk lose nothing | As P1 | `blackout`, `storm`, `swap`, `sickdisk` |
| Beyond one failure, an error and never an old value | The same checks, with `DataLost` or `Unavailable` allowed | `two`, `forget`, `quake`, `twin` |
| New: one pipeline's or loop's visits of a key, and those of `find_many`, `update_many` and `put_many`, are in order | Each must see the one before it, though their times overlap. `PartlyDone` must count the steps. | `order` |
| New: an object that a server sent unasked is the latest | Chains are walked while their nodes are changed and evicted, and their leaves freed | `links` |
| New: a version never changes, an open gives the current one, and a refused `publish` never shows | Every read must match its version's build, which overwrote a saved draft. A reader's write must throw. | `readers` |
| New: a version stays while it has readers, and then goes | `Fenced` is allowed only after the lease. One version must be left at the end. | `lapse` |
| New: flash changes no answer, and one drive's damage or end loses nothing | Bits are flipped in the file, and pages zeroed, misplaced and put back to older contents. Scattered damage must not end the server. | `flash`, `spill`, `rot`, `rotall`, `drive` |
| New: slow disks delay no read, and equally slow ones get no server replaced | Misses take under 5 s while syncs take up to 7 s, and the leader's log condemns nobody | `slowdisk`, `lag` |

Not checked here: `fork`, pointers between heaps, `collect`, agents, queries on frames, Python, a reader's temporaries, the limits on readers, sealed and disputed heaps, reboots, key rotation and upgrades.
A flash drive's hang stops only its writes. The extra faults of [the last release's check](release-check-0.6-records.md#records), such as `reboot` and `double`, were not kept with its rig.

## Planted faults

Three were planted in the product, in a copy of f4c80f74, and one in the disks.

| Fault | Run | What the check said |
|---|---|---|
| A keeper runs a visit before its turn | 71060 | `visit_order`, 616 times |
| A followed object is taken though it has left local memory since the request | 71061 | `stale_read` 6 times, `lost_update`, and `NotFound` for a freed leaf |
| A record on flash is used though its checks fail | 71062 | `torn_value`, 111 times, and copies that differ |
| Disks confirm syncs that they never make, and lose power | 71037 | The run failed, but with no wrong answer: the pool would not open the heap on those disks. |

The others were planted in the records of 71002, 71003 and 73002, and each was caught: a lost write, a torn group, a stale read, a failed write that shows, a gap in a queue, a stale clone, a flipped value, a stale followed node,
a visit out of order in a pipeline, a loop and a batch call, another version's value, a key that a version's loop lacks, an old version from an open, a refused version that shows, and a version that is removed under its reader. The record of 71002 had no place for the torn group.

## Changes to what the check allows

| Change | The manual's words |
|---|---|
| After a crash beside another fault, `HeapInUse` is answered with `heap release` | An owner whose end its servers could not see "counts as silent". |
| A paused or cut-off owner is replaced with `replace_silent_owner_after`, and no longer by a plain request for a handover | "Silence never takes a heap." |
| After 71065: where a swap with a nested `update`'s field is followed by `PoolFull`, the `UsageError` counts as that nested error | For "a variable that has since been assigned or ended", `update` "throws `UsageError` with their IDs and the first error nested in it". |
| After 71017: the new check on slow disks reads the leader's log, and not the count of degraded shards | "A server is replaced only if". That count also rises while an owner complains or a heartbeat is late, and the log showed no replacement. |

## Found

**A crashed owner keeps its heap while every disk stalls.** With syncs of 7 s, an open on another machine threw `HeapInUse` after 3 s, and advised `heap release`. The manual says that it opens at once, or waits for slow disks.
It showed in 73013, and at four crashes early in a stall in 73016 and 73017, and in 74017. With syncs of 1 s it did not (73018). The next open after the stall succeeds by itself, and nothing is lost.
By reading, a server's proof of the owner's end travels in its report, which waits for the log's sync, while the leader counts that time as the owner's silence. [It is open](bugs/crashed-owner-keeps-its-heap-while-disks-stall.md).

**A flush can take half a minute with disks and groups.** [The last check](release-check-0.6-records.md#records) saw this too, and found no cause. No promise bounds that time, but in 71020 two handovers were refused after 33 s, and in 71029 a takeover fenced its owner after 30 s.
On the final commit a flush took 29 s in 74006, and 80 s in 74106, where every sync took 0.1 to 1 s.
It needs no fault, and no starved machine. These runs had 15 ms added to each sync, and a budget of 96 MiB:

| Load | Longest flush, with groups | Without |
|---|---|---|
| Pipelines, a loop and about 25 tasks that sometimes evict, at a load of 33 | 19 s (72010) | 3.5 s (72011) |
| The same, at a load of 150 | 15 and 26 s (71040, 71041) | 8 s (71042) |
| Two plain threads, at a load of 160 | 1 s (71038, 71039) | Not run |

In 71041 one eviction took 2 to 5 s. By reading, each eviction or flush seals a batch of its own, and batches with groups go one at a time, at three or four syncs each, and are never merged. [A trial confirmed that](bugs/flushes-of-groups-take-turns.md), and it is open.

**A guarded write in a full pool throws `Unavailable`,** as the [known issues](../README.md#known-issues) say under "Growing write". Such runs count as failed here.
Five of the final pass did, and every such error in them had that message. Three of the third pass did, just after a change to the pool's credit. So five of its scenarios were run on f4c80f74 with the same seeds, and three failed there too.

**Once, a crash beside two planned stops left the heap locked** (74005). Two of four servers with no disk were handing their shards over as the owner and three openers were killed, and ended 0.5 s later. The next open threw `HeapInUse`, and the rig ran `heap release`.
The manual excuses servers that were down, and these were not yet. Our guess is that both of the owner's lifelines led to them. Nine runs that were aimed at it, with about 300 crashes beside drains and stops, did not repeat it (74101 to 74105, 74111 to 74114). So it is only a lead.

**A disk was replaced 2 s after all disks had become equally slow** (74048). Until about 4 s before the verdict, that disk alone had taken 1.5 s for a sync, and the leader remembers a slow sync for up to 4 s.
We think that this explains it. The check was left as it is. Two runs in which no disk was ever slow alone replaced nothing (74106, 74107).

**The manual said that a stepped call throws `PartlyDone`.** `PoolFull` and others keep their type, with the earlier steps made. 0513201d corrects the text.

## Every run

Each ran once. *Load* is the machine's load average at the end, on 32 cores. Times are the longest, in seconds. A miss may pass 5 s only beyond one fault.

### First pass, on f4c80f74

| Scenario and seed | Load | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|---|
| `crash+handover+clone+readers+links` 71001 | 62 | 0.0 | 0 | 0.00 | 0.0 | Void: the rig's publisher stored a value that was too large |
| `crash+handover+clone+readers+links` 71002 | 80 | 0.9 | 23 | 0.09 | 1.9 | Held |
| `spill+rot+order+crash` 71003 | 80 | 0.6 | 3 | 0.19 | 1.6 | Held |
| `flash+servers+links+readers` 71004 | 78 | 0.6 | 3 | 0.12 | 6.7 | Held |
| `links+servers+crash` 71005 | 69 | 0.7 | 71 | 0.07 | 0.6 | Held |
| `slowdisk+readers+crash` 71006 | 78 | 0.0 | 0 | 0.00 | 0.0 | Void: the rig never ran `pool init` for servers with disks |
| `etcd+crash+handover+clone+readers` 71007 | 68 | 3.0 | 72 | 0.06 | 3.3 | Held |
| `leader+handover+fence+clone+intruder+readers` 71008 | 85 | 1.8 | 42 | 0.10 | 1.3 | Held |
| `spill+drive+links+crash` 71009 | 87 | 0.4 | 8 | 0.06 | 2.1 | Held |
| `sickdisk+crash+readers` 71010 | 119 | 0.0 | 0 | 0.00 | 0.0 | Void: the rig never ran `pool init` for servers with disks |
| `storm+crash+clone+readers+spill` 71011 | 123 | 0.0 | 0 | 0.00 | 0.0 | Void: the rig never ran `pool init` for servers with disks |
| `order+servers+handover` 71012 | 113 | 2.8 | 87 | 0.12 | 1.0 | Held |
| `two+crash+clone+readers` 71013 | 173 | 0.8 | 8 | 0.63 | 0.1 | Held |
| `steps+crash+rapid+servers+clone` 71014 | 165 | 0.4 | 8 | 0.61 | 2.3 | Held |
| `full+kill+crash+handover+order` 71015 | 158 | 0.7 | 6 | 0.24 | 2.3 | Held |
| `quake+slow+crash+handover+links+readers` 71016 | 166 | 1.0 | 3 | 5.05 | 2.5 | Held |
| `slowdisk+readers+crash` 71017 | 190 | 0.7 | 0 | 0.34 | 0.0 | **Failed,** by a wrong check of the rig's: see above |
| `sickdisk+crash+readers` 71018 | 193 | 1.0 | 4 | 0.32 | 2.2 | Held |
| `storm+crash+clone+readers+spill` 71019 | 173 | 0.5 | 0 | 10.92 | 0.0 | Held |
| `servers+disk+crash+handover+clone+readers` 71020 | 145 | 1.2 | 96 | 0.73 | 31.5 | Held |
| `flash+rot+disk+crash+clone+readers` 71021 | 143 | 1.0 | 3 | 0.67 | 0.8 | Held |
| `spill+rotall+crash+links` 71022 | 145 | 0.2 | 8 | 2.00 | 1.4 | Held |
| `storm+olddisk+oldetcd+idle+crash` 71023 | 148 | 0.3 | 6 | 5.29 | 0.1 | Held |
| `forget+disk+crash+clone` 71024 | 153 | 0.5 | 15 | 4.56 | 1.9 | Held |
| `twin+slow+crash+links+readers` 71025 | 154 | 1.0 | 4 | 4.10 | 0.5 | Held |
| `rack+crash+clone+keep+readers` 71026 | 153 | 1.1 | 15 | 0.47 | 1.2 | Held |
| `swap+disk+leader+crash+readers` 71027 | 153 | 0.8 | 4 | 0.65 | 8.8 | Held |
| `short+outage+pause+crash+handover+order` 71028 | 159 | 1.7 | 4 | 0.21 | 1.9 | Held |
| `stop+disk+control+handover+readers` 71029 | 138 | 1.9 | 32 | 0.31 | 15.8 | Held |
| `corrupt+crash+clone+readers` 71030 | 143 | 1.5 | 7 | 0.13 | 2.5 | Held |
| `blackout+crash+steps+flash` 71031 | 138 | 0.1 | 0 | 0.06 | 0.0 | Held |
| `mayhem+idle+crash` 71032 | 148 | 0.5 | 255 | 5.13 | 1.1 | Held |
| `lag+crash+readers` 71033 | 132 | 3.1 | 12 | 0.09 | 20.1 | Held |
| `huge+servers+crash+clone+spill` 71034 | 138 | 0.6 | 90 | 0.79 | 2.1 | Held |
| `full+stay+flash+servers+crash` 71035 | 115 | 0.8 | 152 | 0.22 | 1.1 | Held |
| `quota+servers+crash+order` 71036 | 113 | 4.2 | 744 | 0.26 | 0.9 | Held |
| `liar+blackout+crash` 71037 | 157 | 0.0 | 1 | 0.02 | 0.4 | Failed, as planted |
| `drag` 71038 | 163 | 0.1 | 29 | 0.07 | 1.0 | Held |
| `drag` 71039 | 159 | 0.1 | 23 | 0.06 | 0.9 | Held |
| `drag` 71040 | 148 | 0.2 | 3 | 0.06 | 14.9 | Held |
| `drag` 71041 | 148 | 0.2 | 27 | 0.09 | 25.9 | Held |
| `drag` 71042 | 146 | 0.3 | 98 | 0.05 | 8.0 | Held |
| `readers+lapse+kill` 71043 | 121 | 4.3 | 339 | 1.89 | 5.1 | Held |
| `links+cut+pause+slow` 71044 | 148 | 0.1 | 10 | 0.34 | 16.0 | Held |
| `storm+oldetcd+readers+idle` 71045 | 148 | 0.6 | 116 | 6.75 | 6.1 | Held |
| `full+readers+servers` 71046 | 96 | 4.4 | 97 | 0.15 | 1.4 | Held |
| `slowdisk+crash+order` 71047 | 87 | 2.6 | 17 | 0.05 | 7.4 | Held |
| `links+quake+fast` 71048 | 84 | 2.1 | 434 | 1.53 | 2.6 | Held |
| `order+fast+servers+fence` 71049 | 90 | 2.1 | 35 | 0.06 | 2.6 | Held |
| `spill+rot+stop+readers` 71050 | 89 | 1.8 | 539 | 0.17 | 3.5 | Held |
| `spill+quake+handover+clone` 71051 | 97 | 1.2 | 48 | 5.28 | 8.5 | Held |
| `etcd+readers+clone+keep+disk` 71052 | 116 | 3.4 | 16 | 0.09 | 2.3 | Held |
| `outage+intruder+leader+crash+readers` 71053 | 109 | 2.5 | 68 | 0.08 | 0.8 | Held |
| `forget+readers+crash` 71054 | 112 | 1.6 | 109 | 4.25 | 0.2 | Held |
| `spill+rot+polite+clone+keep` 71055 | 101 | 1.9 | 14 | 0.10 | 6.8 | **Failed:** scattered damage ended a flash server. That bug was known, and 8e9ac64e mends it. |
| `corrupt+polite+readers` 71056 | 107 | 2.4 | 1202 | 0.12 | 1.1 | Held |
| `spill+rot+polite+readers+crash+disk` 71057 | 105 | 2.0 | 10 | 0.19 | 3.2 | Held |
| `spill+rot+polite+idle` 71058 | 107 | 0.1 | 134 | 0.04 | 0.0 | Held |
| `links+swap+disk+clone` 71059 | 106 | 1.5 | 955 | 0.05 | 1.4 | Held |
| `sickdisk+handover+clone+order` 71063 | 103 | 8.0 | 90 | 0.04 | 5.6 | Held |
| `big+kill+crash+flash` 71064 | 81 | 1.5 | 121 | 0.11 | 0.9 | Held |
| `full+servers+crash+handover+steps` 71065 | 92 | 1.1 | 592 | 0.04 | 1.4 | **Failed:** six `UsageError`s that the manual allows: see above |
| `drive+flash+readers+handover` 71066 | 83 | 5.4 | 1189 | 0.06 | 0.8 | Held |
| `full+servers+crash+handover` 73001 | 19 | 2.9 | 498 | 0.30 | 0.7 | Held |
| `full+stay+flash+servers+crash+clone` 73002 | 20 | 1.7 | 1163 | 0.35 | 0.3 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `full+quota+huge+pause+crash` 73003 | 19 | 2.5 | 968 | 0.36 | 0.9 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `rack+full+crash` 73007 | 19 | 2.4 | 1172 | 0.48 | 0.5 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `full+cut+leader+handover+clone` 73008 | 20 | 2.2 | 1830 | 0.12 | 2.3 | Held |

### On the product with planted faults

| Scenario and seed | Load | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|---|
| `order` 71060 | 112 | 0.1 | 0 | 0.07 | 0.0 | Failed, as planted |
| `links+fast+cut` 71061 | 116 | 0.5 | 8 | 0.06 | 3.2 | Failed, as planted |
| `spill+rot` 71062 | 111 | 0.7 | 106 | 0.06 | 0.1 | Failed, as planted |

### Second pass, on aedff89b

| Scenario and seed | Load | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|---|
| `servers+crash+handover+clone+order` 72001 | 70 | 6.3 | 185 | 0.11 | 2.1 | Held |
| `spill+rot+polite+clone+keep` 72002 | 64 | 1.6 | 118 | 0.11 | 2.8 | Held |
| `servers+disk+crash+links+readers` 72003 | 70 | 3.6 | 14 | 0.13 | 4.4 | Held |
| `full+servers+crash+handover+steps` 72004 | 49 | 1.7 | 664 | 0.30 | 2.4 | Held |
| `huge+quake+crash+clone` 72005 | 49 | 2.2 | 239 | 0.88 | 2.9 | Held |
| `storm+crash+clone+flash` 72006 | 48 | 2.0 | 158 | 3.08 | 1.6 | Held |
| `corrupt+crash+clone+huge` 72007 | 43 | 3.0 | 439 | 0.36 | 0.4 | Held |
| `twin+crash+rapid+fast` 72008 | 43 | 2.3 | 91 | 2.36 | 0.2 | Held |
| `spill+rot+crash+readers` 72009 | 45 | 4.7 | 220 | 0.11 | 1.1 | Held |
| `drag` 72010 | 33 | 0.5 | 50 | 0.01 | 19.3 | Held |
| `drag` 72011 | 33 | 0.9 | 311 | 0.00 | 3.5 | Held |

### Third pass, on cc5e171d

| Scenario and seed | Load | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|---|
| `full+servers+crash+handover` 73001 | 29 | 2.3 | 663 | 0.29 | 0.8 | Held |
| `full+stay+flash+servers+crash+clone` 73002 | 28 | 1.6 | 356 | 0.34 | 0.8 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `full+quota+huge+pause+crash` 73003 | 29 | 1.9 | 541 | 0.26 | 1.0 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue. The rig's filler also let a `PoolFull` escape. |
| `full+disk+blackout+crash+readers` 73004 | 30 | 1.6 | 0 | 5.58 | 0.0 | Held |
| `drive+flash+crash+order` 73005 | 30 | 11.0 | 1717 | 0.01 | 0.1 | Held |
| `full+stay+quake+crash+links` 73006 | 30 | 1.0 | 681 | 0.16 | 12.2 | Held |
| `rack+full+crash` 73007 | 25 | 2.3 | 1080 | 0.41 | 0.4 | Held |
| `full+cut+leader+handover+clone` 73008 | 24 | 2.4 | 778 | 0.46 | 1.1 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `spill+drive+full+crash` 73009 | 24 | 1.8 | 900 | 0.03 | 0.9 | Held |
| `flash+servers+crash+readers` 73010 | 114 | 4.0 | 126 | 0.11 | 1.0 | Held |
| `flash+drive+rot+links` 73011 | 117 | 1.4 | 897 | 0.05 | 0.8 | Held |
| `flash+disk+servers+handover+clone` 73012 | 120 | 1.3 | 19 | 0.09 | 11.5 | Held |
| `slowdisk+readers+crash+links` 73013 | 149 | 4.0 | 32 | 1.42 | 4.3 | Held, but only since the rig then excused `HeapInUse` beside any fault |
| `links+cut+pause+fast` 73014 | 150 | 1.5 | 328 | 0.06 | 2.7 | Held |
| `storm+olddisk+oldetcd+crash+clone+readers` 73015 | 149 | 4.1 | 3 | 3.60 | 3.4 | Held |
| `stall+crash+rapid` 73016 | 130 | 1.3 | 8 | 0.02 | 3.6 | **Failed:** `HeapInUse` while the disks stalled: see above |
| `stall+crash+idle` 73017 | 132 | 0.8 | 375 | 0.02 | 7.0 | **Failed:** `HeapInUse` while the disks stalled: see above |
| `stall+crash+rapid` 73018 | 132 | 1.2 | 81 | 0.02 | 4.8 | Held, with stalls of 1 s |

### Final pass, on bfefbbc6

| Scenario and seed | Load | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|---|
| `pause+crash+fast+clone` 74001 | 110 | 4.5 | 1958 | 0.05 | 0.9 | Held |
| `pause+disk+crash+order` 74002 | 110 | 7.1 | 54 | 0.10 | 1.5 | Held |
| `cut+pause+crash+handover+order` 74003 | 109 | 7.4 | 1718 | 0.09 | 0.9 | Held |
| `slowdisk+crash+fast+clone` 74004 | 110 | 2.0 | 20 | 0.03 | 10.8 | Held |
| `servers+crash+handover+clone+order` 74005 | 133 | 4.1 | 77 | 0.08 | 2.4 | Held, but the heap needed `heap release`: see above |
| `servers+disk+crash+handover+clone+readers` 74006 | 133 | 4.5 | 22 | 0.09 | 28.9 | Held |
| `spill+rot+polite+clone+keep` 74007 | 132 | 2.5 | 132 | 0.15 | 13.1 | Held |
| `full+servers+crash+handover+steps` 74008 | 133 | 0.8 | 321 | 0.47 | 1.0 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `huge+servers+crash+clone` 74009 | 206 | 1.8 | 390 | 0.56 | 1.8 | Held. A clone gave up after three new starts. |
| `order+fast+servers+fence` 74010 | 200 | 5.0 | 90 | 0.35 | 1.7 | Held |
| `links+cut+pause+fast` 74011 | 203 | 2.6 | 39 | 0.07 | 1.2 | Held |
| `storm+crash+clone+readers+spill` 74012 | 174 | 1.9 | 6 | 5.15 | 2.4 | Held. Two clones gave up. |
| `corrupt+crash+clone+huge` 74013 | 159 | 1.3 | 86 | 0.70 | 2.4 | Held |
| `spill+rot+crash+readers` 74014 | 155 | 2.1 | 62 | 0.14 | 2.5 | Held |
| `full+stay+flash+servers+crash+clone` 74015 | 153 | 1.3 | 280 | 0.23 | 2.4 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `spill+drive+links+crash` 74016 | 138 | 1.3 | 55 | 0.10 | 0.7 | Held |
| `slowdisk+readers+crash+links` 74017 | 135 | 3.9 | 11 | 0.05 | 5.1 | **Failed:** `HeapInUse` while the disks stalled: see above |
| `twin+crash+rapid+fast` 74018 | 133 | 1.2 | 3 | 1.86 | 1.5 | Held |
| `flash+servers+links+readers` 74019 | 133 | 3.0 | 71 | 0.27 | 3.6 | Held |
| `quake+slow+crash+handover+order` 74020 | 144 | 1.5 | 418 | 1.71 | 1.4 | Held |
| `crash+handover+clone+readers+links` 74021 | 162 | 5.1 | 241 | 0.07 | 3.8 | Held |
| `two+crash+clone+readers` 74022 | 162 | 4.2 | 22 | 1.78 | 0.5 | Held |
| `steps+crash+rapid+servers+clone` 74023 | 165 | 1.8 | 11 | 0.06 | 0.7 | Held |
| `twin+slow+crash+links+readers` 74024 | 138 | 3.9 | 43 | 10.27 | 1.1 | Held |
| `leader+handover+fence+clone+intruder+readers` 74025 | 148 | 4.5 | 91 | 0.07 | 0.7 | Held |
| `storm+olddisk+oldetcd+idle+crash` 74026 | 142 | 0.8 | 157 | 3.76 | 0.8 | Held |
| `forget+disk+crash+clone` 74027 | 142 | 1.4 | 333 | 3.94 | 1.6 | Held |
| `full+kill+crash+handover+order` 74028 | 134 | 3.4 | 583 | 0.25 | 1.4 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `rack+crash+clone+keep+readers` 74029 | 128 | 4.7 | 391 | 0.30 | 2.5 | Held |
| `swap+disk+leader+crash+readers` 74030 | 128 | 3.9 | 65 | 1.08 | 3.1 | Held |
| `etcd+crash+handover+clone+readers` 74031 | 119 | 4.3 | 994 | 0.08 | 0.9 | Held |
| `short+outage+pause+crash+handover+order` 74032 | 111 | 7.2 | 801 | 0.25 | 1.0 | Held |
| `stop+disk+control+handover+readers` 74033 | 112 | 5.2 | 29 | 0.06 | 15.0 | Held |
| `corrupt+polite+readers+crash` 74034 | 112 | 6.7 | 197 | 0.21 | 0.9 | Held |
| `blackout+crash+steps+flash` 74035 | 107 | 0.1 | 2 | 0.01 | 0.9 | Held |
| `mayhem+idle+crash` 74036 | 105 | 1.3 | 284 | 1.95 | 2.0 | Held |
| `lag+crash+readers` 74037 | 104 | 5.5 | 18 | 0.35 | 8.9 | Held |
| `lag+idle+crash+rapid` 74038 | 106 | 1.2 | 580 | 0.03 | 2.3 | Held |
| `lag+handover+crash+clone` 74039 | 107 | 0.7 | 9 | 0.12 | 10.5 | Held |
| `sickdisk+handover+clone+order` 74040 | 126 | 5.9 | 76 | 0.07 | 18.7 | Held |
| `sickdisk+crash+readers` 74041 | 127 | 4.8 | 69 | 0.07 | 3.8 | Held |
| `spill+rotall+crash+links` 74042 | 126 | 1.2 | 38 | 0.10 | 0.6 | Held |
| `flash+rot+disk+crash+clone+readers` 74043 | 127 | 4.4 | 24 | 0.13 | 4.9 | Held |
| `huge+servers+crash+clone+spill` 74044 | 126 | 1.4 | 258 | 1.32 | 3.7 | Held |
| `readers+lapse+kill` 74045 | 112 | 8.1 | 2292 | 0.51 | 3.0 | Held |
| `storm+oldetcd+readers+idle` 74046 | 122 | 1.9 | 1193 | 9.79 | 9.2 | Held |
| `full+readers+servers` 74047 | 119 | 4.7 | 173 | 0.07 | 1.0 | Held |
| `slowdisk+order+handover` 74048 | 116 | 6.6 | 44 | 0.03 | 13.0 | **Failed:** a server was replaced while all disks were slow: see above |
| `links+quake+fast` 74049 | 116 | 2.6 | 20 | 0.11 | 5.8 | Held |
| `spill+quake+handover+clone` 74050 | 121 | 1.9 | 311 | 2.75 | 9.6 | Held |
| `etcd+readers+clone+keep+disk` 74051 | 121 | 6.3 | 181 | 0.09 | 7.5 | Held |
| `outage+intruder+leader+crash+readers` 74052 | 126 | 3.1 | 114 | 0.08 | 1.5 | Held |
| `forget+readers+crash` 74053 | 126 | 4.2 | 345 | 3.98 | 3.8 | Held |
| `big+kill+crash+flash` 74054 | 121 | 0.8 | 15 | 0.13 | 1.6 | Held |
| `drive+flash+readers+handover` 74055 | 121 | 3.3 | 74 | 0.10 | 2.9 | Held |
| `quota+servers+crash+order` 74056 | 97 | 5.6 | 1145 | 0.06 | 0.8 | Held |
| `rack+full+crash` 74057 | 92 | 2.0 | 1331 | 0.37 | 0.4 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `full+disk+blackout+crash+readers` 74058 | 79 | 2.3 | 2 | 4.15 | 1.2 | Held |
| `full+stay+quake+crash+links` 74059 | 75 | 1.3 | 959 | 8.35 | 2.5 | Held |
| `full+cut+leader+handover+clone` 74060 | 72 | 2.6 | 1059 | 0.28 | 2.6 | Held |
| `full+quota+huge+pause+crash` 74061 | 68 | 2.5 | 2142 | 0.36 | 1.4 | **Failed:** `Unavailable` from a guarded write in a full pool, a known issue |
| `links+swap+disk+clone` 74062 | 58 | 1.7 | 110 | 0.04 | 1.4 | Held |
| `servers+control+crash+handover+fence+intruder+steps` 74063 | 60 | 2.7 | 1003 | 0.04 | 2.8 | Held |
| `storm+crash+rapid+idle` 74064 | 52 | 1.7 | 116 | 0.68 | 0.0 | Held |
| `short+servers+crash` 74065 | 51 | 4.1 | 515 | 0.01 | 0.7 | Held |
| `two+crash+steps+clone` 74066 | 62 | 4.4 | 729 | 0.03 | 1.2 | Held |
| `quake+outage+intruder+fence+handover` 74067 | 62 | 1.4 | 1646 | 0.87 | 2.9 | Held |
| `full+stop+disk+handover+steps` 74068 | 67 | 1.3 | 227 | 0.34 | 3.9 | Held |
| `full+etcd+crash+clone` 74069 | 66 | 1.7 | 372 | 0.03 | 1.0 | Held |
| `fast+servers+crash+handover` 74070 | 60 | 9.5 | 799 | 0.03 | 2.2 | Held |
| `huge+disk+storm+crash` 74071 | 60 | 1.0 | 26 | 7.58 | 9.3 | Held |
| `storm+olddisk+oldetcd+crash+clone+readers` 74072 | 87 | 5.2 | 27 | 13.78 | 1.4 | Held |
| `leave+crash+rapid` 74101 | 135 | 3.6 | 410 | 0.04 | 0.3 | Held |
| `leave+crash+rapid+idle` 74102 | 135 | 1.9 | 118 | 0.04 | 0.1 | Held |
| `leave+crash+rapid+order` 74103 | 220 | 3.4 | 128 | 0.10 | 0.2 | Held |
| `leave+crash+rapid+idle` 74104 | 135 | 2.1 | 103 | 0.04 | 0.0 | Held, with one drain at a time |
| `leave+crash+rapid` 74105 | 220 | 1.9 | 134 | 0.07 | 0.4 | Held, with one drain at a time |
| `even+order+handover` 74106 | 221 | 2.4 | 21 | 0.03 | 79.6 | Held |
| `even+crash+readers` 74107 | 229 | 5.0 | 25 | 0.04 | 13.1 | Held |
| `polite+crash+rapid` 74111 | 136 | 3.2 | 359 | 0.03 | 0.2 | Held |
| `polite+crash+rapid+order` 74112 | 133 | 5.9 | 527 | 0.02 | 0.2 | Held |
| `polite+crash+rapid+idle` 74113 | 136 | 2.0 | 78 | 0.03 | 0.0 | Held |
| `polite+crash+rapid+links` 74114 | 136 | 3.0 | 120 | 0.04 | 0.4 | Held |
| `pause+crash+rapid+fast` 74115 | 142 | 3.8 | 784 | 0.05 | 0.5 | Held |
| `pause+disk+crash+fast+huge` 74116 | 142 | 2.2 | 41 | 0.34 | 2.6 | Held |
| `twin+crash+order+clone` 74117 | 142 | 8.4 | 879 | 0.06 | 0.8 | Held |
| `quake+disk+crash+fast` 74118 | 138 | 2.1 | 71 | 0.03 | 12.2 | Held |

### After two late fixes, on b10a7f3f

| Scenario and seed | Load | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|---|
| `servers+crash+handover+clone` 75001 | 115 | 1.9 | 521 | 0.04 | 2.5 | Held |
| `servers+disk+crash+clone+readers` 75002 | 114 | 4.5 | 8 | 0.26 | 6.3 | Held |
| `swap+disk+crash+clone+keep` 75003 | 112 | 2.2 | 144 | 0.06 | 3.0 | Held |
| `storm+olddisk+oldetcd+idle+crash` 75004 | 112 | 0.8 | 214 | 3.49 | 0.1 | Held |
| `huge+servers+crash+clone` 75005 | 112 | 2.0 | 162 | 0.41 | 1.4 | Held. A clone gave up, beside five drains and stops and a kill. |
| `polite+clone+keep+spill` 75006 | 109 | 1.6 | 69 | 0.10 | 3.2 | Held |
| `forget+disk+crash+clone` 75007 | 110 | 1.2 | 50 | 3.84 | 1.2 | Held |
| `storm+olddisk+crash+clone` 75008 | 110 | 1.2 | 80 | 0.12 | 2.9 | Held |
| `swap+disk+leader+crash+idle` 75009 | 102 | 0.8 | 385 | 0.02 | 0.1 | Held |
| `sickdisk+crash+clone` 75010 | 97 | 2.0 | 177 | 0.02 | 2.5 | Held |
| `leader+rack+clone+crash` 75011 | 100 | 2.4 | 702 | 0.04 | 0.2 | Held |
| `blackout+swap+idle+crash` 75012 | 94 | 0.9 | 350 | 3.24 | 0.1 | Held |

### After the fix to catching up, on 00a6e843

Six runs of 45 s, at a load of 31 to 37. They were not aimed at that bug, so they show only that its fix broke nothing here.

| Scenario and seed | M calls | Flushes | Miss | Flush | Verdict |
|---|---|---|---|---|---|
| `pause+crash+order` 76001 | 11.1 | 3,206 | 0.05 | 0.8 | Held |
| `twin+crash+readers` 76002 | 3.9 | 2,545 | 6.88 | 0.8 | Held |
| `quake+crash+links` 76003 | 3.1 | 1,272 | 0.02 | 4.6 | Held |
| `servers+crash+handover+clone` 76004 | 4.0 | 1,280 | 0.04 | 0.8 | Held |
| `pause+disk+crash` 76005 | 1.5 | 55 | 0.09 | 1.7 | Held |
| `mayhem+crash` 76006 | 2.4 | 710 | 0.05 | 0.8 | Held |
