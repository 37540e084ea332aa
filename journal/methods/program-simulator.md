# How the program simulator tests

This is what it does and what it leaves out, as of release 0.8. [The manual](../../docs/internals/testing.md) says how to run it.

`farheap-program-sim` runs a program with several threads on the released library, over the [simulated pool](simulator.md). It crashes
the program, makes its calls fail, and checks every answer and every restart. One seed always gives one history.

```sh
build/bin/farheap-program-sim --seed 1 --seeds 700   # `make test` runs these
build/bin/farheap-program-sim --seed 1208 --trace    # every call, answer and fault
build/bin/farheap-program-sim --seeds 99 --mix list  # one container, whose bugs then show far sooner
build/bin/farheap-program-sim --seeds 99 --disks     # servers have disks, and lose power with the program or alone
build/bin/farheap-program-sim --seeds 99 --handovers # runs end in a handover, which must save every call that returned
build/bin/farheap-program-sim --seeds 99 --closes    # the same with close(). These three options combine.
build/bin/farheap-program-sim --seeds 99 --exits     # the same with exit(0), sometimes after the Heap's destructor
build/bin/farheap-program-sim --seeds 99 --storms    # each run has a storm, as below
build/bin/farheap-program-sim --seeds 99 --migrations # roots are migrated beside their calls
build/bin/farheap-program-sim --seeds 30 --twice     # fails a seed whose second history differs
```

It prints each failing seed, and exits non-zero if any failed. A seed replays only with the same build of the simulator, and only
where a process may turn off address randomisation. The code is in `tests/program_sim/`.

## One seed

A seed picks 2 to 4 servers, the network's delays, up to four containers and most of each one's calls. The program then runs up to 12
times with a budget of 8 MiB. Each run opens the heap, checks what the last one left, and makes up to 240 calls on 1 to 4 threads, some
with tasks. Three runs in four end in a crash. A last run reads everything, before and after `Heap::collect`.

Half of the seeds are for races instead. They have a sound pool, and two or three threads make up to 900 calls of a few kinds on a few
elements. A seed takes about 0.1 s. Some races show once in 3,000 seeds, so run thousands after a change to the runtime.

| Container | Calls |
|---|---|
| `HashMap` | Reads, stores, `update`, erasures, both guards, groups, `get_many`, loops, `size`, `clear`, `evict`, `prefetch`, `[] =`, `[] +=`, `[]++`, `at`, `try_emplace`, `insert_or_assign`, `erase_if` |
| `OrderedMap` | The same without guards or batches, and ranges in both directions. The tree has up to three levels. |
| `Pipeline` | Visits that read, update, block or throw, among a `HashMap`'s other calls. Some reads run on their replies. |
| `Loop`, only with `--mix loop` | The same visits, `insert`, `put`, `erase`, `flush` and `call`, with deadlines, and pipelines that are destroyed early |
| Chains of visits, only with `--mix key-order` | Up to 33 visits of two keys in progress, among the `Loop` calls, with keepers that come, stall and go. Each must run after those started before it, and see their write. |
| Dropped calls, only with `--mix dropped-calls` | A loop's writes, calls, batches and flushes, a pipeline's batch and a task. Each may fail, expire or throw. Its handle is destroyed, overwritten or cancelled, or outlives its pipeline, loop or thread. |
| `HashSet`, `OrderedSet` | `insert`, `put`, `erase`, `contains`, `clear`, `size`, loops |
| `ListMap` | Appends, `get`, `for_each`, `count`, `erase`, `clear`, `size`, `evict` |
| `Cache`, roomy and small, with short and long values | `get`, `contains`, `put`, `erase`, `get_or_compute`, `clear`, the totals |
| `Vector`, `Queue`, packed and not, and in small chunks | Pushes, pops, elements, batches, `append`, `resize`, `write`, `swap`, `sort`, `rearrange`, `clear`, scans, `evict` |
| `List` | Pushes, pops, `insert`, `erase`, `update`, `clear`, loops, `evict` |
| Groups | Writes, makes and frees over two maps and pointers, bodies that throw, plain reads and sizes beside them |
| `Ptr` | `make`, `free` and `evict`, with the pointers in a map |
| Owners | `UniqueField` and `SharedField` in a map and a queue, moved and shared through local owners, through copies that outlast their elements, and inside updates that may throw |
| `DataFrame` | `append`, `size`, `to_batch`, `drop_rows_before`, `count_distinct`, `median`, time arithmetic |

| Faults | |
|---|---|
| The program | A crash after any message or between two steps of the library, in a recovery too. A crash after a flush that ran beside a frozen thread. |
| Its threads | Stalls of up to 10 ms, at pause points, locks, allocations and clock reads, and in races between two accesses to memory |
| Its memory | Evictions, and a temporary that fills the budget |
| The network | Cuts in one or both directions that may outlast the timeout, broken streams, and lost or late datagrams |
| The pool | Paused servers and coordinators, one dead server at a time, and a full pool |

### Storms and migrations

In a *storm*, a thread fills two maps and twice the budget, silences one server for 100 to 700 ms, and clears the maps. One thread then dirties the budget, 8 to 64 hold read guards on large values, and as many look up and update the cleared keys. The seed's other calls go on meanwhile. The first version, with short keys and no pins, missed the bug that it was made for in 30 seeds: an absent key's 40 bytes always found a gap.

With `--migrations`, a step may migrate a container to its own type, and one conversion in four throws. The container's history goes on, so a call beside it must have its effect in the new root, or be refused and have none. Frames are not migrated, nor are single objects.

## What is checked

| Subject | Rule |
|---|---|
| An answer | Some order of the overlapping calls, each at one instant, gives it. A map's loop or `size()` may see each key at any moment of the call. |
| A cache's `clear` | It takes effect within 5 ms and 20 of the seed's longest stalls, even in an outage. Time in which a thread is frozen does not count. |
| A call that throws | It has changed nothing, now or after a restart, but for a `sort` and an `OutcomeUnknown`. |
| `Unavailable`, `OutcomeUnknown` | During the call or the second before, there was a fault, a slow disk or a full pool. Or three datagrams were lost during it. After a fault or a handover, an open may wait 3 s more for the last owner. |
| `PoolFull` | The program has filled the pool, and had not emptied it a second before the call. |
| A handover, close or exit | Other threads go on calling. Every call that returned survives, none that was refused has an effect, and none returns once the heap has gone. Status 74 needs a fault or a dropped call. |
| A dropped write | The next flush or close throws `UnseenFailure` if it was not made, and only then. After an exit with status 0, it is there. |
| A restart | Each container's [rule](../../docs/reference/containers.md#after-a-crash) holds, counted from the last flush, `evict` or `sort`. Groups come back as they were at one moment. |
| Values | None is torn. No pointer or field dangles, and no ID comes twice. With no crash and no failed call, `Heap::collect` finds nothing to free. |
| The pool | It keeps its limit, as in its own simulator. |
| Progress | A run ends within 180 simulated seconds. |

## How it stays repeatable

The library has no switch for this. The simulator takes it over as it is linked.

| File in `machine/` | Job |
|---|---|
| `threads.cpp` | Threads are real, but only one runs at a time, and the seed says which. Time is simulated. |
| `system_calls.cpp` | Wraps each call that waits, starts a thread, or reads the clock or a random number. **A new way to wait must be added here**, or seeds end as stuck. |
| `stand_ins.cpp` | Replaces `Connection` and `DatagramClient` with the simulated network, and hides the cgroup. |
| `breakpoints.cpp` | Stalls threads between instructions. It works only on x86-64, and not under a sanitizer. |
| `machine.cpp` | A crash stops the program's threads for good. The library is then told of a `fork()`, which gives the next run a new process's state. |

## Adding a call

Each container has a file in `mix/`. A step gives the call's effect on a list of tags, and then makes the call:

```cpp
add_step(3, [this] {
  const Key key = any_key();
  call(fmt::format("erase {}", key), erases(key), [&]() -> Answer { return map_.erase(key); });
});
```

Use `add_lone_step` for a call that is not atomic, and wait only through `linger` or `ProgramModel`.

## Planted bugs

`planted/` has a patch for each of twelve bugs that the library once had. The script plants each in a copy of the tree, and prints the first
seed that fails. With the last two planted together, 6 of 16 seeds with `--storms` failed, and 1 of 600 with `--migrations`. The [journal](../program-simulator.md) has the results.

```sh
tests/program_sim/planted/run /tmp/planted
```

## What it leaves out

- Lost shards, takeovers, an `exit` from inside a call, static and `thread_local` destructors, `fork`, several heaps, plug-ins, `remove_root`, expiry and a frame's other queries.
- Whether a call on a local object waits for the pool.
- TLS, sealing, real sockets and the cgroup.
- Weak memory ordering, since one thread runs at a time. For the same reason TSan finds no data race here.
