# Second copies on flash

## The problem

People choose far memory to save RAM, and the pool took 2.5 B of it for each byte of 256 B values. Half of that is a second copy which is hardly read. P1 asks for two servers and not for a sync, so that copy can lie in a scratch file which no restart reads. There is then no new durable state, and nothing to migrate.

## The design

An object whose value has spilled is a *stub*: its header and key, 32 B with a key of one word. Versions, tails, tombstones, drops and credit stay in RAM, as they were. `flash_space.hpp` has the three invariants.

| Question | Chosen | Not built, and why |
|---|---|---|
| Where do values go? | Blocks of 4 MiB, in the order of a walk | RocksDB: a probe made 0.11 M overwrites a second on a core, against 0.95 M for stubs in the real table. |
| When does a value spill? | A background walk spills a table's saved values, once that frees 8 B for each of its objects. The write path has no hook, and a key that is written again before the walk costs no write. | Spilling as the watermark passes, into an open block for each slice of 16 to 32 MiB. It was the first plan, and needs a second table of slices, and reads from open blocks. |
| How is a block cleaned? | The same walk writes again what is left in blocks under a third full. Nothing on flash says whose it is. | Reading a block and looking each record up: that needs keys on flash, and a table for each. |
| When is a block free? | Each stub holds its record, wherever it lies, and lets go when its slot is freed. | Freeing by the watermark, with exceptions for snapshots, dropped tables and rollbacks. That was where bugs were expected, and counting removes the cases. |
| How does a reader wait? | `Lane::load` gives an ordinary object, or null. The reader steps back and looks the key up again later. So a reply is encoded by the code that it always was, and `visit_value` checks that it never meets a stub. | A type for loaded objects, which would have touched every caller and test. |
| Is a stub sound? | Until a read of it fails. That sets a mark, and today's mending does the rest. | |
| A drive that hangs | After 0.5 to 1 s, readers are sent to the other copy. After 5 s in which no write ends, or every write fails, the server counts as full once its memory is, so its copies move. | Exiting: a stall that two servers share would lose both copies. |
| A drive that fails | It counts as failing once 32 stretches in a row have failed for the first time, with no sound read meanwhile. In 0.7 the server then exited. [It now reports that](drive-errors.md). | |
| How does a program know? | A mark in the IDs of the server's channels. | A mark in the server's ID, which a `data_dir` fixes for good. |

The ledger scales the memory that cannot spill up to the capacity, so `PoolFull` comes in time for keys and large values too. Values under 64 B [spill last](bugs/shrinking-values-wedge-flash-servers-for-good.md).

One path waits for flash, for about 0.1 s at most: a server with a `data_dir` that takes back a corrupt, unsaved write must log the value before it. Values over 1 MiB stay in RAM. Where io_uring is forbidden, as in most containers, sixteen threads do the I/O. Their speed has not been measured.

## What went wrong

| First try | What happened | Now |
|---|---|---|
| Placement as it was | A heap has its preferred copies on four servers, and its second copies on four others. With one heap, four servers would spill and four stand empty. This was seen in the code, and not run. | In a pool with flash, each of a heap's eight servers has both roles. |
| The leader swapped copies until something had spilled | A load made servers hot, so copies were swapped while all was still in RAM. That is the likely cause of two runs at 0.74 and 0.37 M/s, with misses of 3.5 and 6.3 ms, though only a smaller run was traced. | It never swaps towards a server that may spill. |
| Memory was judged by the pages held | Spilling leaves holes, and a page is free only once it is compacted. One server went on until it was 58% full, with its preferred copies on flash. | It is judged as it will be after compaction, and a hurried spiller compacts too. |
| A heap that was only being written counted as idle | Its preferred copies then spill from 88%, which a load reaches. That was taken for the cause of the worst runs below, wrongly: they recurred after the change. | Writes count as use too. |
| Only reads noticed a drive that hung | With one of three drives held to 4 KiB a second, its server's memory filled, and it refused writes for which it had sold credit. A load and a flush each gave up after 30 s, while the pool called that server healthy and 19% full. | The load waits 5.2 s, and the server goes from 42 copies to 11. |
| Unspillable memory was added to the ledger's overhead | The limit on tombstones goes by the slack, and missed it. `Bound.TombstonesLeaveHalfOfTheRoomToOthers` failed with everything spilled. | It lowers the slack itself. |

## Late reads fed on each other

The main job at 2 M/s sometimes collapsed, with a million reads of flash though every preferred copy was in RAM. A read that was 100 µs late was repeated on the second copy, as it is without flash, and so were all reads of a server that had just been late or had a full window. There it shared a request with reads from RAM. A reply waits for all of its values, so those were late too, and went to flash on other servers. Besides, a worker tried all of its 256 parked requests again before it looked at its socket.

Now a copy that may be on flash is asked only once the preferred one has been silent for 10 ms, or for a read's third repeat. Until then a repeat goes to the same server. A worker tries six parked requests at a time. The price is that a stall of under 10 ms is no longer hidden. The two changes were timed together, on an idle machine, in alternating runs of 10 s before and 15 s after:

| Run | p99, µs | p99.9, µs | Bad seconds | Reads of flash |
|---|---|---|---|---|
| Before, 2 M/s | 572, 168, 203 | 6,839; 599; 722 | 10, 1, 5 | 91,906; 33,141; 70,616 |
| After, 2 M/s | 208, 150, 151 | 566, 226, 229 | 7, 0, 0 | |
| Then 4 M/s | 203, 176, 171 | 371, 283, 263 | 7, 0, 0 | 476; 1,659; 1,114, for both rates |

So two runs of three hold, at 1.49 B of RAM for each byte. During the first pair the host kept the machine's cores waiting for 0.5 and 1.0 s, against 0.05 s in the others. The full collapse did not recur there even before the change, so its cause is inferred. On a crowded machine, a quarter of the job made 77,000 repeats either way, and 250,749 reads of flash before against 1,710 after. Writes are still handed to the kernel's threads, which was a wrong suspect or a small one.

## Figures before that

Eight servers with one core each shared one virtual disk, which other work used too. Alone, it gave 1.9 to 2.1 GB/s in order, 108,000 random reads a second, and one read in 68 µs. So these runs are far harsher on reads than a drive for each server. No answer was wrong, but the main job's last pass over every key was left out.

`main-job --flash --flash-per-byte 2.9 --turnovers 1 --skip-check`, for 15 s:

| Run | Pool RAM for each byte | p99, µs | p99.9, µs | Bad seconds |
|---|---|---|---|---|
| 2 M/s, with no flash | 2.480 | 102 | 189 | 0 |
| 2 M/s, with 64 reads under way for walks | 1.500, 1.499, 1.503 | 155, 127, 286 | 1,252; 550; 4,006 | 1, 0, 13 |
| 2 M/s, with 8 | 1.501, 1.520, 1.521 | 417; 4,136,236; 295,818 | | 12, 15, 15 |
| 2 M/s, with 64 again | 1.501, 1.501 | 4,778,056; 4,938,877 | | All |
| 4 M/s, with 64, for 8 and 12 s | | 29,858; 17,177 | 43,361; 35,536 | All |

- One run of nine held. The last two made about a million reads of flash each. Flat out, it made 12.2 M/s.
- A profile at 4 M/s showed the disk's queue full of the cleaning's reads, and thirty of the kernel's threads on one worker's core. Hedged reads wait in that queue. Fewer reads under way did not help ("Let a worker's walks have only eight reads of flash under way", removed by "Go back to 64 reads of flash for walks"). The next thing to try is to pace the cleaning by the rate of writes. Writes were also handed to the kernel's threads, since they can wait for a file system's journal, and the pacer now allows for those threads. Neither had a clear effect by itself: a run then had a p99 of 167 µs, and 2 bad seconds of 12.
- **After a server's death** (`failure@2e6 --memory-per-byte 1.9`, with 64), all 15 remaining seconds were slow, with a p99 of 0.9 to 34 ms. 293,000 objects of the dead server's 3.3 million were then still to be promoted. The longest query took 39 ms. With no flash, a death costs at most two seconds.
- **Writes.** The first run wrote 8.3 GB for about 8.4 GB of saved values, load included. Runs at 4 to 12 M/s wrote about 9 GB for 9 GB of overwrites. `Flash.OverwritesWriteUnderTwoBytesForEachAndStayWithinTheFile` holds uniform overwrites under 2 B.
- **A dataframe of 2 GiB** on servers with a `memory` of 512 MiB in all (`dataframe --flash --data 2GiB --servers 4 --memory-per-byte 0.25 --flash-per-byte 4`) took 1.2 to 1.6 s for each of seven steps. That is 1.3 to 1.7 GB/s, beside the disk's 2.0.

## The customer's bill

At 1.50 B in place of 2.48, a server of `sizing.md` needs 60% of its 8.3 TB. That is 5.1 TB, with a `memory` of 4.6 TB. It spills about 1.35 M objects a second, which is 48 TB a day at the 1.6 B that cleaning allows at worst, and so two drives of 12.8 TB. These are estimates. Flash pays if it costs under an eighth of RAM, byte for byte.

## Tests

`farheap-sim --flash`, `farheap-chaos --flash` and `FARHEAP_TEST_SPILLS=1` spill every value, of any size. Requests to flash then fail, give another block's bytes or are held for up to 20 ms, each in 2 to 5% of cases, and a third of the simulator's seeds have a file of only four blocks. Those faults pass when the request is made again. Lasting ones come from the simulator's corruptions, which strike the record, and from `flash_test.cpp`.

## Found by the checked record

Clients' calls were recorded under faults, in 33 runs with 65 million calls, some of them on pools with flash. Nothing was lost, and no answer was wrong.

- A server that ended for its drive once left nothing in its log, since a flush of that log does not wait. It now writes the line itself. No test forces that race.
- That end is meant for 32 failed stretches in a row, and [came with only 80 flipped bits in each MiB](bugs/scattered-damage-ends-a-flash-server.md).
- When values that are too large to spill filled `memory`, `PoolFull` said that the pool had used 1,504,858,615 of 786,432,000 bytes. Those are the ledger's scaled bytes. Once the scaling adds a sixteenth of a server's capacity, the error now gives that server's `memory` instead.
- **By a test of that.** A drive that failed every write could go unnoticed, since a failed block is used again, and large values touch few of its stretches. Its server went on selling room that it lacked. It now counts as a drive that hangs.
- The gatherer swapped a shard's copies without asking `may_swap`, so it could prefer a copy that was on flash: 16 of 64 in the model pool. It now moves such a copy, as the spreader does.
