# How farheap-chaos tests

This is what it does and what it leaves out, as of release 0.7. [The manual](../../docs/internals/testing.md) says how to run it.

`farheap-chaos` starts a pool and client processes, breaks them at random, records every call that
the clients make, and checks the record against the [promises](../../docs/promises.md).

```sh
build/bin/farheap-chaos --seed 7 --seconds 120
```

It prints each fault as it starts, then the first few violations of each kind, and last one JSON
object. It exits with 0 if there was no violation, 1 if there was, and 2 if it could not run. It
needs no root. A seed repeats the choice of faults, but not their timing against the clients. [The journal](../chaos.md) has the results of long runs.

| Option | Default | Meaning |
|---|---|---|
| `--seed` | 1 | Chooses the calls and the faults. |
| `--seconds` | 60 | How long to keep starting faults. |
| `--clients` | 2 | Heaps, each with one owner at a time. |
| `--readers` | 0 | Processes with a read-only key that read a table, which another publishes every second or two at a random width. Any of them may be killed or paused. Each checks every answer against its version, and `readers.record` shows whether one opened a superseded version. |
| `--servers` | 4 | Beside 2 coordinators and 3 etcd members. |
| `--capacity` | 192 MiB a client | Of each server. With `32MiB` the pool stays full. Setting it makes `PoolFull` an expected error. |
| `--server-memory` | its bound | Each server's memory limit. The default is exactly the [bound](../../docs/internals/server.md#memory) for its capacity. |
| `--rate` | 10000 | Steps a second for each client. A step takes about 100 B of disk. |
| `--bulk`, `--bulk-rate`, `--bulk-threads` | none, 1000000, 4 | Gives each client [a large, busy map](#at-full-speed) as well. |
| `--scenario` | random | Play only this one. |
| `--all-scenarios` | off | Also pick among [handovers, clones and an operator's mistakes](#more-scenarios). |
| `--racks` | none | Deal the servers among three or more failure domains. `lose-rack` then kills or pauses a whole one. |
| `--only` | all | Use just this container: a name from [the next table](#the-clients). |
| `--disk` | off | Servers have disks in the folder, and each kill is a [power cut](#with-disks). |
| `--lose-two` | off | End by killing two servers at once. |
| `--folder` | temporary | Where histories and logs go. A temporary one is kept after a violation. |

Each server runs in a memory cgroup of its own, so one that passes its limit is killed and counts as a
`crash`. Where no cgroup [may be made](../../docs/internals/benchmarks.md#what-all-scenarios-share), and in sanitizer builds, the
run says so and goes on with no limit.

## The clients

An owner has an 8 MiB budget for about 45 MB of data, and a deadline of 10 s. It runs two plain
threads and two threads of four tasks, all on the same keys. One owner in four has no flush timer, and
each works on its own mix of these containers. `locals` and `guards` also have threads of their own.

| Name | Container | What it is put through |
|---|---|---|
| `map` | `HashMap` | Blind, atomic and in-place writes, erases, prefetches that writes overtake, batch calls, `for_each_ready`, iteration. Values run from 16 B to 120 kB. |
| `young` | `HashMap` | The same and `clear()`, on a root that every second owner removes and makes anew, and every fourth migrates |
| `clears` | `HashMap` | The same calls on 64 keys, with a `clear()` every hundred steps |
| `visits` | `Pipeline`, `Loop` | Batches of reads and updates, and a loop's puts, erasures and flushes, often with a deadline |
| `swings` | `HashMap` | Six hot values that swing between 16 B and 300 kB, under flushes that overlap |
| `sizes` | `HashMap`, `Cache` | `size()`, against the keys that can be read |
| `pointers` | `Ptr` | Objects that are made, changed and freed behind slots, with no flush to order that. Every third owner frees them in groups. The heap's listing. |
| `owners` | `UniqueField`, `SharedField` | Nodes with two owners, each owning a second object |
| `fields` | `UniqueField` | Objects that move between a vector and a map by `exchange`, by `swap` and through a copy; a `reset` in an update that throws |
| `piles` | `Vector`, `Queue`, `List` | Pointers and fields that are pushed, popped, passed on and freed |
| `appends` | `HashMap`, `Ptr` | Strings that grow by `append` to 3 kB or 200 kB, whether they are local or not |
| `groups` | `HashMap`, `Ptr` | Values that are spread over three objects and a shared count, and that only atomic groups change, free and make. Groups that throw. Plain writes to, and evictions of, one part. |
| `tree` | `OrderedMap` | Puts, updates and runs of erasures, in groups and not. Ranges both ways, and `size()` after a restart. |
| `vector` | `Vector` | Cells that share chunks; scans; runs that are copied out or changed by `update_chunks` |
| `orders` | `Vector`, `Queue` | `sort` and `rearrange`, of packed elements and of strings |
| `queues`, `lists` | `Queue`, `List` | Chains that grow at the back and shrink at the front, read in both directions |
| `cache` | `Cache` | One with room for everything, and one that drops entries all the time |
| `expiries` | `Cache` | Entries that last 0.7 s, and `get_or_compute` from many callers |
| `frames` | `DataFrame` | Appends. Aggregates and group-bys through agents, then sorts, top-k and joins, which show whether each row counted once. |
| `locals` | `HashMap` | Reads and in-place writes of whichever cells are local, timed under every fault |
| `guards` | `HashMap` | Four values that change size under guards, updates, inserts and stores. Each guard records when it is held. |

### At full speed

```sh
build/bin/farheap-chaos --seed 7 --seconds 120 --clients 1 --bulk 2GiB --bulk-rate 3000000 --bulk-threads 6
```

`--bulk` adds a `HashMap` of that size, up to 7 GiB, to each heap. The owner's budget grows by an eighth
of it, and the servers' capacity to match. The first owner loads it. Then `--bulk-threads` threads of 16
tasks each make batched queries of 16 keys, whose popularity falls as one over their rank: 60% reads,
and the rest mostly atomic updates that change the size. Every access is recorded and checked, as for
the other containers.

An access takes about 70 B of history, and a history holds 128 GiB, so two million a second fill 8 GB a
minute and last for 16 minutes. Put `--folder` on a fast disk, or in `/dev/shm`.

## The faults

Faults come in episodes. After each, every fault ends, and within 90 s each client must save again
and the pool must be back at two copies and within its limit. At most one server or rack loses its memory in an episode.

| Scenario | What it does |
|---|---|
| `single` | One fault: kill, pause, restart, a one-way or two-way partition, or loss, duplication, reordering and jitter. It hits a server, a coordinator, an etcd member or a client. A client may also be closed or taken over. |
| `overlap` | Two to four of those at once. |
| `lose-leading-copy` | Owners die with writes on one copy only, and another server dies. |
| `fail-over-after-attach` | The same, but the server dies after the next owner has read. |
| `stalled-repair` | A server dies, repairs cannot progress, and packets get lost. |
| `survivor-dies` | A paused server is replaced, and another dies before the repair ends. |
| `sleep-through-attach` | A server is paused with writes that another lacks. New owners read without it, and then that other server dies. |
| `read-through-repair` | A paused server is replaced and wakes, and another dies, while repairs are slow. Reads go to members that are still filling. |
| `late-packets` | A dead owner's packets arrive after its successor has begun. |
| `crash-loop` | Owners die while they open the heap. |
| `drain` | A server is drained, and one more fault starts meanwhile. |
| `etcd-forgets` | Every etcd member restarts empty. Only after this, the next, or the loss of half of the witnesses does a pool get `pool recover`. |
| `etcd-goes-back` | Paused servers are replaced. Then etcd is restored from a backup and the coordinators restart, while those servers wake and most others are paused. |
| `nothing-saves` | Every coordinator and one server are paused, so local memory fills with dirty objects. |
| `fill-pool` | Another heap takes all the room, one fault follows, and that heap is read back and destroyed. |
| `fail-during-load` | A server fails while such a heap is still growing. With more than eight servers, that heap is being widened. |
| `restart-when-full` | In such a pool, two to four servers in turn restart at their addresses before a coordinator can miss them, while that heap asks for more. Then one is killed. |
| `large-objects` | Three heaps fill the pool with objects of up to a sixteenth of a server's capacity, or 60 MiB. A server is killed or paused, while they read and overwrite them all. |
| `stop-servers` | One server, or two at once, get SIGTERM, sometimes beside another fault. Each is started again when it has ended. |
| `fork` | An owner forks twelve children while its threads work. They use inherited handles, exit, exec, and open heaps of their own. One more lingers while the owner may be killed or replaced. |
| `takeovers` | Three owners in turn are taken over, some while they make only local calls. |
| `exit` | An owner calls `exit(0)` or lets its `Heap` be destroyed, often while a server is down or all are out of reach. Status 0 counts as a flush. |
| `backup` | An owner is killed, and its heap is exported, removed and imported while a server fails. The history goes on with the copy. |
| `narrow-path` | Datagrams to one server or to all are dropped, or only the large ones. Another fault may follow. |
| `rival` | During a fault, a second process tries to open a heap whose owner is running. |
| `collect` | An owner is killed, and `Heap::collect` runs on its heap, often while a server fails. The history goes on. |
| `inspect` | The heaps are read whole and closed, and then their copies and the pool's space are compared. |

A run ends with the same inspection. Then it empties and destroys each heap, and the space must return.

### With disks

A killed process leaves its writes in the page cache. So with `--disk`, servers note how much of each file is synced, and after each kill any sectors of the rest are dropped or
spoilt. etcd's files are left alone. These scenarios join the others.

| Scenario | What it does |
|---|---|
| `power-cut` | Two or more servers lose power, often beside another fault, and return in any order. |
| `blackout` | So do every node and client, sometimes in a drain, and sometimes twice. |
| `old-disk` | A server comes back on an image of its disk from up to 3 s before. Others may lose power with it. |
| `spoilt-disk` | A server comes back with a flipped bit, or with a new disk. |
| `slow-disks` | Each sync takes 300 ms more on one disk, some or all. That excuses no slow miss. |
| `broken-disk` | A disk is full, fails its syncs, or hangs. After a failed sync its server may be asked to stop. |

### More scenarios

These are played by name, or with `--all-scenarios`. The last four need `--disk`. None excuses a loss.

| Scenario | What it does |
|---|---|
| `silent-owner` | A second process tries to open a heap whose owner is paused or cut off, sometimes while a coordinator or etcd fails. |
| `handovers` | Three owners in turn hand the heap over, the last during a fault. A `HandedOver` counts as a flush of every write that returned. |
| `clone` | A heap is cloned while its owner works, often during a fault. The clone is held to the heap's history, as if the owner had crashed during the command. |
| `hasty-operator` | A server is only away, while `server forget` and `heap accept-loss` run at random moments. |
| `out-of-reach` | A server restarts where only the coordinators reach it. |
| `garbled-log` | A server comes back with the end of its log overwritten. |
| `failing-reads` | Any number of servers cannot read their disks for one start. |
| `copied-disk` | A server runs for a while on a copy of another's disk. |
| `foreign-disk` | A server runs for a while on a disk from a second pool, which has a heap of the same name. |

## The result

| Field | Meaning |
|---|---|
| `violations`, `violations_by_kind` | See below. |
| `faults`, `operations`, `operations_by_container` | Faults started, and calls that ended. |
| `peak_operations_per_s` | The most calls that one owner ended in a second |
| `longest_miss_ms`, `longest_flush_ms`, `longest_open_ms` | The longest read, flush and open. Time in episodes of several faults, or with the client paused or cut off, is left out. |
| `longest_local_wait_ms` | The longest access to a local object, in steps of 10 ms, whatever the faults. |
| `opens`, `flushes`, `evictions`, `reads_across_restarts`, `fenced_calls`, `forks`, `handovers` | How much evidence the check had. |
| `server_limit_mib`, `server_peak_mib` | The servers' memory limit, and the highest use of any. Both are 0 with no limit. |
| `errors` | Exceptions, by type. Most are expected. `unknown` counts the writes of batch calls that threw. |

| Violation | Meaning |
|---|---|
| `stale_read` | A read saw a value that had been overwritten before it began. |
| `lost_save` | After a restart, a read saw a value older than one that was flushed, evicted or fetched. |
| `lost_update` | Two atomic updates started from one value. |
| `torn_value` | Bytes that nobody wrote to that key, or a container that contradicts itself. |
| `dangling_pointer`, `reused_id` | As named. |
| `wrong_front` | A crash undid a pop that was saved, or an element went with no pop. |
| `shared_write_guard` | Someone held a guard beside a write guard, or read the old value after an update's change had run. Or `get_or_compute` ran twice at once. |
| `expired_value` | A cache gave out an entry after its lifetime. |
| `stolen_heap` | An open with no takeover succeeded beside a living owner. |
| `fenced_owner_saved` | An owner was told that a write was saved, after another had opened the heap. |
| `unfenced_owner` | A running owner began a call after its successor's open had returned, and did not get `Fenced`. No other fault was in force. |
| `forked_child` | A child's call on an inherited handle did not throw `Forked`, or the child hung, crashed or could not use a heap of its own. |
| `wrongly_fenced` | `Fenced`, with no other owner. |
| `data_lost` | `DataLost`, though no shard of that heap had lost all its copies. For a key of `map`, `young`, `clears`, `swings`, `guards`, `visits` or `bulk`, though its own shard had not. For other calls, though the shard that the error names had not. |
| `unexpected_error` | `PoolFull` in a pool with room, or any other exception without a cause. |
| `early_pool_full` | In `fill-pool`, `PoolFull` came with under 85% of the space outside the repair headroom used. |
| `over_limit` | A whole pool, with no shard moving, stores more than its capacity less the repair headroom. |
| `copies_differ`, `leak` | `farheap verify` fails on a closed heap, or the pool keeps space or credit that no heap accounts for. |
| `local_wait` | An access to a local object took over 0.5 s. No fault excuses it. |
| `slow_miss`, `slow_flush`, `unavailable` | With one fault at most, a read took over 5 s, a flush outlasted the timeout, or a call reached its deadline. Or a call threw `Unavailable` with no fault in force, unless it was a write that had waited 250 ms. |
| `hang`, `crash` | A call or a recovery did not end, or a process ended by itself. |

A violation names an event. This prints the calls on its key that led up to it:

```sh
farheap-chaos show FOLDER/heap0.history 812345
```

## What it does not check

- That an open is prompt. It reports the longest, and holds it only to the deadline.
- A wait of under 0.5 s for a local object. `farheap-bench paused-pool` measures those.
- With `--capacity`, whether a `PoolFull` came too soon.
- A background eviction, unless a later `is_local()` reveals it.
- The order in which a cache drops entries, and the process's memory against its budget.
- Time bounds while faults overlap.
- After a shard is lost, whether a `DataLost` that names no shard is about that one.
- Corruption, access control, quotas, and heaps that share a runtime.

## On a pool of your own

`work` runs the clients against the pool in `FARHEAP_POOL` and `FARHEAP_KEY_FILE`, and checks them.
It kills, pauses and replaces its own clients, and leaves the pool's faults to you. Give each machine
its own `--heap` name. The heaps stay in the pool afterwards, and cannot be used for another run.
It cannot tell whether a deposed owner could be reached, so it never reports `unfenced_owner`, nor a prompt `Unavailable`.

```sh
farheap-chaos work --heap east --seconds 600 --folder run1
farheap-chaos check run1
```

`check` judges a folder again. If you caused several failures at once, first add their span to
`faults.jsonl`, in microseconds of the wall clock:

```json
{"begin_us": 1800000000000000, "end_us": 1800000020000000, "faults": ["rack 2 off"], "excuses_delay": true}
```

## Tests of the checker

`tests/chaos/` runs the checker on written and random histories, and makes short runs: the default mix, and several scenarios alone. It also
links both programs again with four wrong safety rules, into `build/bin/planted/`, and requires a
wrong answer to be reported for each in two of five episodes. The programs in `build/bin/` have no such switch.

```sh
FARHEAP_PLANTED_BUG=one-ack build/bin/planted/farheap-chaos --scenario lose-leading-copy --only map
```

The other bugs are `incomplete-read`, `no-levelling`, and for `groups` and `tree`, `no-journal`.

## An upgrade

```sh
tests/upgrade/run build
```

For each release, this builds it, and compiles and runs its examples with the present library. Only those with a form that the changelog has retired may fail to compile, and only with that form's errors. It then starts a pool of that
release, which stores each of its containers in one heap and has another exported, and [upgrades](../../docs/operating/upgrading.md) it node by node.

| Script | Release | Also |
|---|---|---|
| `with-disks` | 0.7 | The pool has disks, and clients of both builds. An old coordinator leads after a new one, and a server is killed midway. The pool must keep one identity, and an old clone must be whole. `.ci/run upgrade` runs only this one. |
| `under-load` | 0.7 | The servers have no disks, and are drained. Clients of both builds run throughout. |
| `published` | 0.7 | An old standby takes over from the leader that published a table, and readers go on. |
| `in-steps` | 0.1 to 0.6 | The pool goes through each of 0.4, 0.6 and 0.7 that is later. The old leader, servers and programs must be refused. |

The export is then imported, this library and that of 0.7 read every heap, and the histories are checked. The older one may refuse a
heap whose format is later. It takes three minutes after the builds, or twelve on four cores. `ctest` does not run it, because it needs the git history and a
network namespace.
