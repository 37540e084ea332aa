# How calls work inside

These thresholds and methods decide how fast a call is and how much room it takes, as of release 0.7. The manual and the headers have what a program may rely on.

## Heaps, pointers and maps

### The budget

The pages of all loops over maps may take a sixteenth of the budget, and 4 MiB beside it. Past that a loop keeps 16 KiB, and runs slower. The puts that wait in all caches have a share
of the same size. Past that a put waits for its own round trip.

### HashMap

An absent key costs a round trip too. The exception is a map or `Cache` that was made since the heap was opened, which knows its keys while it is wholly local, and
[rules out most absent ones](runtime.md#absent-keys) for some time after.

A heap that 0.3.0 opened last has no mirrors, and one opening by a later release makes them. The record of what a heap's pointers hold has no spare copies until 0.5.0 or later has opened it. If that record is lost before then, inherited pointers, single-object roots, sorts of elements that vary in size, and calls that make, list, collect or export objects throw `DataLost`, unless the heap's format shows that it was never imported. Containers can be made.

The calls that throw `PartlyDone` are `update_many`, `put_many`, `erase_many`, `erase_if`, `insert` of a list, `push_back_to_each`, `ListMap::clear`, `update_chunks`, `List::remove_if`, and an `append` that goes one element at a time.

The `*` of an unnamed read guard is a constant copy. On a string or vector it is a view that keeps the guard, whose `substr`, `subspan`, `first` and `last` are copies, and which gives a `string_view`, a `span`, an iterator or a writable element only once it is named. That of a write guard, or of a read guard on a trivially copyable value of over 16 KiB, takes operators but is no `T&`.

## Containers

### Vector

Trivially copyable elements of up to 4 KiB are *packed* into chunks of 32 KiB. Any other element is an
object of its own, which costs about 60 B more in each copy. Sizes have 64 bits, and an index out of range throws `std::out_of_range`.

A miss moves a whole chunk. For random access, give a chunk size from 64 B to 32 KiB, as in `Vector<float, 512>`.
Each chunk costs the pool about 60 B more, and [scans are slower](../figures/main-job.md#calls-that-move-little). Below 4 KiB, `[]` and iterators
find the chunk again for each element, so loop with `scan()`. The size is a part of a root's type, and `migrate_root` changes it.

#### Beside other threads

| During | Other threads |
|---|---|
| `resize`, `clear` | Wait to push and pop. If the old elements own objects, that includes the time to read them. |
| `read`, `write` | May see the run a chunk at a time, and wait to pop what is being written. If a `write`'s chunks are not all local and take over half of the budget, or keep evicting each other, or number over 4,096 and over one for each 24 KiB of the budget, it works like a `rearrange` of them. |
| `update_chunks` | Wait to write, remove or sort the span's elements. They go ahead after 250 ms, in case the callback is waiting for them. |

#### Sorting and rearranging

- `sort` is a merge sort, and is not stable. It borrows an eighth of the budget, or less beside two or more other sorts, and merges up to 256 runs of that size in each pass. It moves no element until it has compared them all.
- It assumes that an element with an [opaque class](../../docs/reference/types.md#enumerations-and-opaque-classes) decodes to 49 times its stored size. To sort faster, or if the `Codec` compresses, give that a
  `static std::size_t allocated_bytes(const T&)`.

### Queue

It has `push_front`, `push_back`, `pop_front` and `pop_back`, and a vector's indexing, iterators,
`scan()`, `append`, `sort` and `rearrange`. A pop returns a `std::optional`, or an [`Owned`](../../docs/reference/owning-pointers.md) if elements have owning fields, so threads can share a queue with no lock of
their own. It does not wait for an element. Popped space returns to the pool after each 1 MiB, and
at each flush. Elements that are pushed and popped between flushes, while local, never reach the
pool.

### Cache

| Subject | Rule |
|---|---|
| Capacity | It covers local and remote entries together. An entry counts its key, its value and 80 B. A remote entry costs no local memory. |
| What is dropped | Entries wait in *line* in the order that they were added. When a store needs room, the first is dropped, unless it was read or overwritten since its last turn. It then goes to the back, though at most 1,024 in a row do. |
| Expiry | It follows the wall clock, so it holds across restarts. An expired entry is never returned, but takes up room until its turn or `erase_expired()`. |
| `get_or_compute` | It runs once for concurrent callers, who share its result or exception. If the key is stored, erased or cleared meanwhile, the result is returned but not stored, and what it owns is freed. |
| `size()`, `used_bytes()` | They are exact, so they wait for the lookups below. `empty()` does not. |
| `clear()` | It drops every entry that was stored before it began, at one instant, and none that is stored while it runs. If the pool is out of reach it frees them later, and the totals and `flush()` wait for that. |

To keep the totals exact, `put` looks its key up. If that is remote and the value has at most 32 KiB, `put` returns at once, and reads of the key are answered from it.
The entry joins the line, and makes room, when the lookup is done: within 256 such puts, or at the next flush, `size()`, or erase of its key.

| If | Then |
|---|---|
| Entries average over 16 KiB, with no owning fields | Drops, `put`, `erase` and `contains` fetch only the old entry's header, unless that answer is slow. An entry that goes to the back is fetched and written again. |
| Many entries are erased | The line also turns without dropping any. |
| Unsaved objects fill the budget | Some reads may not count as uses. |

### Prefetching

| Pattern | Rule |
|---|---|
| Three accesses to a sequence, forward, backward or at any constant stride | Each thread follows up to 16 such runs in each container, among random accesses. They fetch ahead within a sixteenth of the budget, and start later if their fetches keep going unused. A run through a sequence that is larger than the budget counts as `Access::kOnce`. |
| Objects that are read in the order that one thread made them | The same, however the pointers to them are stored |
| A few misses among 64 small objects that were made together, as in a tree | The rest are fetched. That takes more misses if such fetches go unused. Short chains [come with their first miss](../../docs/guides/data-layout.md#following-pointers). |
| A `List` whose elements lie in the order that they were added, or the reverse | It is fetched ahead. Elements that were inserted at random places cost a round trip each. |
| A loop over a `HashMap` | It streams from the servers, and only the keys while nearly all the values are local. |

A map's keys are never guessed: use its batch calls. A thread that calls `prefetch`, `is_local()` or `evict()` between its uses of pointers is left alone.
[`Prefetcher`](../../include/farheap/prefetcher.hpp) is public, for containers of your own.

### After a crash

| Container | Work at the next opening |
|---|---|
| `Vector`, `Queue` | Two round trips. Chunks that were saved beyond the ends are freed, in time that follows how far out they lie. If a `sort` or `rearrange` was under way, its copy is written back. |
| `List` | If it changed after the last flush began, one walk of the whole list mends the back links and the size. |
| `OrderedMap` | If keys came or went after the last flush began, one scan of the whole map counts them. |
| `ListMap` | If a list of over 512 B may have changed since, one scan of the keys frees the parts that no list has. |
| `Cache` | Reads and stores work at once. If entries came or went after the last flush began, they are counted again, and the line takes a new order. Each store that adds bytes counts eight times as many, and `size()` counts the rest. Until then the cache goes by its last flushed total, and can pass its capacity by about an eighth. |
| Owning fields | The first use of an owning pointer reads the list of those. What has lost its fields [stays](../../docs/reference/owning-pointers.md#objects-that-no-root-reaches). |

A `sort` or `rearrange` keeps an undo copy in the pool.

| If | Then |
|---|---|
| The pool has no room for it | They throw `PoolFull`, and change nothing. |
| The pool fills later | A `sort` finishes, though readers may have to wait for it. If elements vary in size, and others have taken their room after a crash or during a `rearrange`, the undo borrows from the room that the pool keeps for repairs. Beyond that, the container throws `PoolFull` until there is room. |
| It is unreachable, so that the undo copy cannot be written back | The next call on the container tries again first. |
| Only its last acknowledgement is missing | They throw `OutcomeUnknown`. Should the process die before the next call or a flush, a restart may see the new order, whole. |
| An element or a part of the undo copy lies in a lost shard | They throw `DataLost`, and change nothing. |
| A shard is lost later | It takes only the elements that end up in its chunks. |
| It takes a part of the undo copy that has no spare left | That part's elements, and every change, throw `DataLost` until the shard returns. `clear()` gives them up for good. What they own then stays allocated, and the next `flush()` says so. |

| If | A `swap` |
|---|---|
| The two do not fit the budget, with a second copy of the larger if their sizes differ | Throws `BudgetExceeded` |
| They are too large for a group | Works like a `rearrange` of the elements from one to the other. In a `List` or between containers it throws `InvalidArgument`. |
| They are in roots of two heaps | Throws `UsageError` |
| One is in a sequence that the caller is rearranging, and the other in another root | Throws `UsageError` |
| One is new in a `List` | Saves that list first |

If the result of `get_or_compute` is not stored, what it owns is freed.

A `Cache` after a failure:

| If | Then |
|---|---|
| The pool is full | A store that needs room throws `PoolFull`. The cache drops nothing to make room in the pool. |
| An entry is too large for the budget | Reading it throws `BudgetExceeded`, and it is dropped at its turn. After a crash, the totals throw that too, until a store or `clear` has dropped it. |
| `clear` meets such an entry, or one whose `Codec` throws | It goes too. What it owned stays allocated, and the next `flush()` says so. |
| A shard is lost | Its keys throw `DataLost`, and the others work. Lost entries count toward the totals until the next opening, after which the totals throw. `clear` drops the others, and the next `flush()` throws `DataLost` once. If a part of the line is lost, the entries join it again in no order. |
| That shard comes back | All works again. But if a put has replaced a lost entry, the totals, and a flush after a `clear`, throw until the next opening. |

In a `List`, `remove_if` goes on whatever other threads erase. If the pool is out of reach, `clear` frees the elements later.

## OrderedMap

Keys and values may be of any [storable type](../../docs/reference/types.md) without owning fields. A key has up to 1 KiB, and a
value up to 32 KiB; store a `Ptr` to anything larger. A new program that [orders the keys otherwise](../../docs/reference/types.md#keys-that-depend-on-the-programs-code) is refused. Numbers,
trivially copyable structs and strings compare fastest, since other keys are decoded for each comparison.

### Misses and space

A lookup is one round trip at most while the inner nodes are local. They are used far more than any leaf, so they stay
local, and for 16 B entries they are about 1% of the map. A loop fetches up to 64 leaves ahead, within its range.
After 16 leaves it counts as a scan, and leaves other local objects alone. [Speed](../figures/calls.md#orderedmap) has figures.

If an inner node is in a [lost shard](../../docs/reference/failures.md#beyond-one-failure), the first call that needs it scans the map for the leaves below it. Under a write guard it cannot, and throws `UsageError`.
The leaves that it finds are read and changed as usual, but they cannot split. Each grows to 64 KiB instead, and a put that would pass that throws `DataLost`.

A leaf is 2 KiB for entries of up to 32 B, and otherwise 4 KiB. Keys that arrive in either order fill their leaves, and random
ones fill about two thirds. A leaf that erasures or shorter values leave under a quarter full joins a local neighbour that has room. A change within a local leaf waits for nothing. A split needs the pool's [credit](../../docs/concepts.md#10-pool), and an erasure that empties a leaf
fetches its neighbour. No erasure needs credit. A change to one entry saves its whole leaf, so prefer a `HashMap` where order does not matter.

## DataFrame

### Columns

A `Timestamp` is a `std::chrono` time point, and holds 292,000 years either side of 1970. In a `Cell` or an expression, a more distant time,
such as `sys_days::max()`, becomes `Timestamp::max()` or `Timestamp::min()`. `Timestamp` itself is a standard type, so where your own code
makes one from such a time, `std::chrono` overflows. That includes an element of a `Vector<Timestamp>`, as of a `std::vector`.

### Dropping old rows

`drop_rows_before(n)` is as atomic as an append, fetches only the block of rows that it cuts, and works in a full pool. The other rows keep their numbers, so
`row_number()` and `gather` start at `first_row()`. `drop_rows_before(first_row() + size())` empties a frame, and a higher number throws `InvalidArgument`.

### Queries

A join of two frames takes the rows that exist at the call, but runs when its result is first read, so
that is when it may throw `PoolFull`. Until it has run in full, it keeps its sides alive. `remove_root` of
a side runs it first. If that fails, the root is still removed, and the join's readers get the error. A join
leaves out the columns that nothing reads in these cases:

| Reader | Example |
|---|---|
| `aggregate`, `size`, `group_by`, `distinct` or another join, unless it uses `row_number()` | `orders.join(users, {"user"}).filter(...).group_by(...)` |
| `select` called directly on the join | `orders.join(users, {"user"}).select({"city", "cents"}).sort(...)` |

### Expressions

`count_distinct`, `median` and `quantile` are exact, in `aggregate` and in `group_by`. A quantile interpolates linearly, and is a `double`, or a timestamp for timestamps.
Each of their inputs costs a group-by on its values and a sort, within the query's memory. Over a vector or a map, they first copy the columns that they need.

### Threads, memory and placement

| Option | Default | |
|---|---|---|
| `placement` | `kAuto` | `kLocal` fetches the rows, and `kServers` uses agents. `kAuto` uses agents while their replies are small. If they are not, it fetches the rows, and for a group-by, sort or join only the columns that it reads. |
| `threads` | One for each core, within the CPU quota | With at least 1 MiB of working memory each, and fewer for text or for large expressions |
| `memory_bytes` | A quarter of the budget | Less while other queries run. It is taken from the budget only as needed, and is raised to fit five of the longest rows. |

The agent declines an object that is over 1 MiB, that would cost over a million cells, or that could take
over 24 MiB of memory or more than the server has free. It declines every object
once its result has reached the plan's limit. The client fetches those and processes them itself.

`drop_rows_before`: A query that began earlier still sees the dropped rows. After it has ended, the next drop or large append frees them, and each flush frees up to 32 MiB. Until then, another drop can throw `PoolFull`. If the heap closes first, the next drop frees them.

## CSV

### Reading

| This is an error | Option that settles it |
|---|---|
| A row with more or fewer cells than the header, or two delimiters that both fit | `delimiter` |
| A title, or a header of several lines | `skip_lines`, `column_names` |
| A first line that looks like a row: its numbers or dates have more of the same below them. A pivot's labels pass: years (if only two, neighbours), and `1,2,3` or quantiles with `0.5` above other kinds of number. So does any line above pandas's unnamed row numbers. | `column_names`, `trust_header` |
| A first line that looks like JSON | `trust_header` |
| An empty last row, which may be nulls or a spreadsheet's padding | `keep_empty_rows` |
| `"a \"b\""`, a stray quote, or quotes that join whole rows of tabs or bars | `quotes` |
| `"'=1"` or `"'-5"`, whose apostrophe may be a [guard](../../docs/reference/csv.md#writing) | `guard_formulas` |
| A bare `NA` among strings in quotes, as R writes them | `null_words_in_strings` |
| A column whose dates all fit both orders, as `1/2/2023` does | `timestamp_format`, `types` |
| A column whose numbers all fit two meanings: `1,234`, `1,5` between commas, or `1.234` between semicolons or beside decimal commas | `decimal`, `thousands`, `types` |
| A cell that does not fit its column's given type | `null_words` |
| Bytes that are not UTF-8, or a NUL outside quotes | `encoding`, `raw_bytes` |
| A row over an eighth of the local budget | |

### Writing

The same goes for the rare text that even quotes would not keep from `read_csv`: a whole column of
strings such as `1,234.5`, or a name that is empty or has spaces round it.

`write_csv`: In a frame of one column, a null string is a blank line, which pandas skips unless
`skip_blank_lines=False`. Any other null is then `""`, which Polars takes for text.

## Remote agents

### Queries over a vector or a map

A field is a number, an enum, a bool, a `Timestamp`, a character array, or a whole `std::string`.
A query that gives a vector's strings uses up to four threads, or one where it keeps their order, since their lengths are unknown.
Servers cannot run a `Codec`. [examples/agents.cpp](../../examples/agents.cpp) is a whole program.

### Part of a large object

The server still reads the whole object, to verify its checksum.

### What a call sees

| | Frame, vector, or `call_agent` with keys | Map, or `call_agent` without keys |
|---|---|---|
| Unsaved writes | Local objects are processed in the caller's process | The heap is flushed first |
| Each object | Counts once, at its latest version | The same |
| A server fails | The caller fetches the objects that it was working on, and finishes them | The same for a map. `call_agent` waits for the repair, and goes on from the last page. |
| What it reads of a copy is corrupt | It is mended, and the request repeated | The same |

A request may be what ended its server, so it never goes on to a shard's last copy. One that waits for
the repair is sent once more, when every shard of the heap has two copies. It throws `Unavailable` if that takes
longer than the heap's timeout, or if the second server dies too. `read_part` and `call_agent` with keys also wait for an
object that does not fit the budget.

A server runs an agent one object at a time,
between reads, and each request goes to the copy that is less busy with this heap's. Of a frame it
reads only the columns that the query uses.

### Plug-ins

So does a crash, or 10 s spent on one object, since each instance runs in a process of its own, `farheap-plugins`. A worker starts up to
four as it needs them, and uses them again. Each loads the libraries afresh, and each object costs a round trip to it.

| When | What happens |
|---|---|
| A plug-in hangs | The worker goes on serving, with up to 0.2 ms more for each request. The same heap's plug-in calls to that server wait, and so do all while the four processes are busy. |
| A server cannot start a process | The other copy takes the request. |
| A plug-in uses up the memory of the server's cgroup or machine | The kernel ends its process first, which fails the call. Do not set `memory.oom.group`, which would end the server too. |
| A server has no free memory for two copies of a value | The plug-in is fed one, and cannot allocate another. If it tries to on every server with a copy, a call with keys runs the object in the caller, and any other throws `PoolFull`. |

Arguments may take 1 MiB. An instance is finished once `result_bytes()` reaches 256 KiB, on a server and in the
caller, so a partial result is at most that and what one more object adds. A call starts with one request, and then keeps
as many in flight as fit a quarter of the budget at the size of its largest reply so far.

## Handing a heap over

1. Flushes while it serves, and stores the keys of its local objects in the pool.
2. Makes new writes wait, lets the calls, guards and groups in progress end, and flushes the rest.
3. Lets go, if the new process is still asking. From then on its calls throw `HandedOver`, and `is_handed_over()` is true.
4. Gives the heap's local memory back to the kernel. A new process in the same cgroup takes it into its budget at once.

The new process fetches those keys while it serves, the most used first, until its budget is full. Each is an ordinary prefetch, so it never replaces a newer value.

A pause that saves nothing for 50 ms is called off, and tried again with twice the patience, up to 1.6 s.

## Exits and forks

### How a heap ends

Other threads may be using the heap. Their write calls and write guards in progress end first, and later calls throw `UsageError` with nothing changed.
If one stays in a write for the timeout, `close()` throws `Unavailable`, and the destructor leaves the heap open until the exit.
Their read guards stay valid. When a runtime's last heap closes, its objects' memory goes back to the kernel in the background, but for about a sixteenth of the budget.
The rest, with its threads and sockets, is returned when the heap's handles have gone, and each thread that used it has ended or used another heap. A thread with tasks keeps its last four.

| At the exit | What happens |
|---|---|
| A call of this thread or its tasks is waiting | It is given up, as if it had thrown `Unavailable`. |
| A guard is in a static object | It works until it ends. |
| A guard of this thread is in the way of a later call or a flush | It is given up, and its change is undone. Other threads first wait a second for it. On any thread but the first, this begins once its `thread_local` objects have ended. |
| Another thread took a write guard, or the budget has no room to undo one | It stays held, and the value from before it is saved. A call that wants its object throws. |
| A `WritePin` has changed its object without `keep_old_value()` | It cannot be undone. If the object's earlier write is unsaved, all else is saved, and the status is 74. |
| Another thread stays in the `update` of a `Vector`'s or `Queue`'s element | Once the last flush of its heap has waited a second, it is given up. It changes nothing, and throws `Unavailable` if it goes on. |
| Another thread stays in any other `update` | The value from before it is saved. |
| Another thread stays in a visitor or another write call, or does not run a task that is in one | The flush waits out the timeout. All other objects are saved, and the status is 74. If the call is on a `Vector` or `Queue`, that one's ends may not be. |

If another thread took a write guard that outlasts the `Heap` object, the destructor waits up to the timeout for it, and then leaves the heap
open until the exit. It does not wait once the first thread has called `exit`.

## Atomic groups

### Isolation

- A group locks each object that it reads or writes, so two groups that read one object take turns. A plain read keeps out only writers.
  Once plain reads hold a sixteenth of the budget, at 16 KiB or more each, the rest hold nothing, and a change to one of those starts the body again.
- Groups can take objects in any order, and never deadlock with each other. A group lets go of its objects before it waits, and its body starts again if one that it had read
  has changed, or a map that it used was cleared. Even a body that will run again never sees a mix of states.
  Its plain reads go on showing the earlier state, from old values that take up to 4 MiB and a quarter of the budget. A read that has none starts the body again: past that room, after a `clear`,
  or if its object was overwritten while it was not local, or changed under a guard that was already held. Destructors that run as the body unwinds read outside the group.

A group that has over 64 objects, has started again 8 times, or whose body holds a read guard, keeps its objects while it waits for another, and for the first 20 ms of a miss.

### With writes that are not in a group

To tell which, that opening reads the whole heap in the background, working a quarter of the time with up to a thirty-second of the budget. Only
`for_each_object` waits for it. If the heap closes or calls an agent first, or the frees do not all fit, the next opening takes up the rest. The object
[stays](../../docs/reference/owning-pointers.md#objects-that-no-root-reaches), as after a plain `free`, if the program fetches it meanwhile, the pool was full, it was freed under a write guard while [another heap might point to it](../../docs/reference/failures.md#plain-pointers), or
a `Codec` [may hide a pointer](../../docs/reference/types.md#codecs-and-pointers).

### Cost

On local objects a group is [slower than two write guards](../figures/calls.md#groups). A free beside unflushed plain writes about doubles the cost of a small group.
A heap that uses no group pays two branches for each write.

In the pool, groups take a journal of up to about 4 MiB, for four round trips, in three copies: itself, a twin on other servers, and each shard's share. A full pool lends that from its repair headroom, so overwrites and frees work there. Each server must have room for up to three times the journal, or once in a pool of two. A group that does not fit there throws `PoolFull`. Heaps wait their turn for it, and throw `Unavailable` if the line stands still for their timeout.

## Tasks

### Stacks

| Limit | Rule |
|---|---|
| Size | 256 KiB, or what the `TaskGroup` was given, and at least 64 KiB. A stack uses memory only as deep as it is touched. |
| Overflow | It ends the process, unless one function's variables jump the 256 KiB of protected pages below the stack. |
| Number | A stack takes two of `vm.max_map_count` mappings, so `spawn` throws at about 32,000 tasks with Linux's default. |
| Memory | A default budget shrinks to make room for stacks. They come on top of a budget that the program has set. |
| At the cgroup's limit | `spawn` waits for one of its thread's tasks to end, and throws `BudgetExceeded` if none does in 3 s. A new stack counts at its full size until it has been measured. A thread may always have 32 tasks. |

## Running a service

### Event loops

#### Sleeping

A loop stays awake for a moment after its last work, since a reply usually comes sooner than a thread could wake. With operations in progress it then naps, for a small part of the time that
they have waited, and never past a deadline. With none it sleeps until you make one. Before either, it tells the other threads, which run its share of the visits and send its reads.

The body of a `call` may destroy its own `Loop`, after that loop's pipelines. It then runs to its end, and nothing is resumed. A write that no longer needs to wait may succeed after its deadline.

## Clones and backups

### Room

While a shard waits to be read, its servers keep the old value of each object that changes. They borrow up to three quarters of their unused
capacity for that, the repair headroom included, and it counts toward no limit or quota. If they need it back, the copy that has borrowed most fails with `PoolFull`,
and the owner notices nothing. A heap can have eight clones and exports under way.

| What happens | The copy |
|---|---|
| Both restart, as in a power cut, or hand the shard on | Starts again from a new instant, and throws `Unavailable` the third time. An export to a pipe fails at once. Meanwhile the leader moves a shard off both only for a drain, a repair or a server that is about to be full. |
| The same, but the heap was closed and nobody has opened it since | Goes on from where it was, to a pipe too. |
| The leader is silent as the clone is named | Throws `OutcomeUnknown`. The clone is whole if it exists. |
| An object is corrupt on both servers | Throws `DataLost`. If it is a write in flight, which its owner will send again, the copy starts again as above. |
| The heap is itself an unfinished import or clone | Throws `InvalidArgument`. |

## The `farheap` program

### A pool on one machine

With `--disk`, the folder stays, however the pool ends, until `cluster down --erase`. `cluster up` then starts that pool again with its heaps. It has the same
keys, the same ports if they are free, and the shape that it was made with, whatever the options say. If one of several etcd members needs a new port, etcd is
[rebuilt from the servers](../../docs/operating/operations.md#when-etcd-is-lost).

### Nodes

A node takes its settings from flags, and those not given from the TOML file that `--config` names.
`--secret-file` is `secret_file` there, and a list may be an array. A setting that is misspelt or
cannot work stops the node with its name. Nodes log to standard error, and never wait for its reader: one that falls 4,096 lines behind misses the oldest. They stop on SIGTERM, SIGINT or SIGHUP (unless under `nohup`), a server only once it has
[handed its shards over](../../docs/operating/operations.md#stopping-a-server).
[Operations](../../docs/operating/operations.md) has example files.

| `farheap server` | Default | |
|---|---|---|
| `coordinators` | required | The address of every coordinator |
| `secret_file` | required | The pool's secret |
| `capacity` | what fits | The bytes of objects that it holds, with their overhead. Its [bound](../../docs/internals/server.md#memory) must fit the RAM and the cgroup. A server whose disk holds much more refuses to start. |
| `data_dir` | none | Its [disk](../../docs/operating/operations.md#disks). `farheap server --init --data-dir DIR` makes one, and exits. |
| `preallocate` | 0 | Memory to touch in huge pages before it joins, and never to give back |
| `listen` | `127.0.0.1:7500` | |
| `datagram_port` | the port of `listen` | The first of its UDP ports, one for each worker. If a default one is taken, it warns and takes any. |
| `advertise` | `listen` | Where peers reach it. Needed when it listens on `0.0.0.0`. |
| `workers` | 1 | Threads that serve. Each spins while there is traffic, so give each a core. |
| `failure_domain` | the advertised host | A shard's two copies go to different domains. |
| `metrics_listen` | off | Where Prometheus scrapes it |
| `plugin` | | Libraries of agents to load |
| `faults` | | [Faults to inject](../../docs/internals/fault-injection.md), for tests |

| `farheap coordinator` | Default | |
|---|---|---|
| `etcd` | required | The URL of every etcd member |
| `secret_file` | required | The pool's secret |
| `listen` | `127.0.0.1:7400` | |
| `etcd_ca_file`, `etcd_cert_file`, `etcd_key_file` | | For etcd over TLS with a client certificate |
| `etcd_prefix` | `/farheap/` | Pools that share an etcd each need their own. A coordinator [refuses another pool's](../../docs/operating/operations.md#what-belongs-to-another-pool). |
| `state_dir` | the folder of `secret_file` | Where it notes the pool's ID and servers, so that an empty etcd cannot pass for a new pool. Pools that share a secret and a prefix each need their own. |
| `etcd_compact_after` | 5000 | Writes between compactions, which act on all of etcd. 0 leaves that to others. |
| `metrics_listen` | off | |
| `read_width`, `scatter_width` | 4, 4 | Servers for a new heap's preferred and second copies |
| `shards` | 64 | Shards in a new heap. A heap can use at most twice as many servers. |
| `server_timeout` | 3 s | Silence before a server is replaced; a quarter of it when a client is waiting |
| `restart_wait` | 30 min | How long repairs [wait](../../docs/internals/catching-up.md) for a server with a disk that was stopped on purpose. With `0s`, it is drained before it stops. |
| `owner_timeout` | 3 s | How long an owner has to answer before it counts as silent; at least 250 ms |
| `rebalance` | true | Whether shards move to even out servers. They always move off a full one. |
| `hot_percent` | 50 | How busy a server must be before [reads move off it](coordinator.md#hot-servers), from 2 to 100 |

### Status

The figures there are an illustration. `--watch` shows it again every second. Sizes count both copies,
and are up to a quarter of a second old. A `Sealed` line names each heap that never opens again. That changes neither the exit status nor `healthy` in JSON, since nothing is left to repair.

The last table has the eight busiest heaps, and the sums of their tenants, over the last second. Writes count each copy. Pages are those of scans, counts, agent calls, clones and exports.
In JSON, `busiest_heaps` has up to a hundred, and `tenants` has all, as `tenant list` does.

In a pool with disks, a last column says which servers have one, and `Heaps` how many are wholly on disk. `UNAVAILABLE` means that shards are
*offline*, waiting for a disk to return, or [*unchecked*](restarts.md#the-comparison). In JSON those are `disk`, `heaps_on_disk`, `offline_shards` and `unchecked_shards`.

A shard is also degraded while its owner cannot reach one of its copies. The pool is `DEGRADED` too while some shard has both copies in one of several failure domains: `shards_in_one_domain` in JSON. `At risk` means that the data would not fit without the largest failure domain.

### Heaps

A heap is named by its name with `--tenant` (by default, `default`), or by its ID. In JSON, a name that is not UTF-8
has U+FFFD in `name`, and its bytes in `name_hex`.

| Command | |
|---|---|
| `heap list` | Each heap with its size, health and owner, and whether it is wholly `on disk`. `--tenant` lists one tenant's. It fails while a new leader cannot tell that etcd has every heap. |
| `heap show HEAP` | Also where each shard's copies are |

`verify` runs beside the heap's traffic, but can only compare a shard that takes no write during the
walk. It reports the others as not compared, so run it on a heap that is closed or quiet. So it does with a shard
whose server fails meanwhile. `--timeout` bounds the leader's silence; the walk of one shard may take ten minutes.

### Backups

- The export of a heap with lost shards is refused. With `--accept-loss` it leaves them out, and `--json` has `lost_shards`. Keep any earlier export. In the import, a key that lay in one throws `DataLost` whenever it is absent,
  and so do counts, queries and the ends of loops of the maps that it came with, and `Heap::collect`. Later containers and objects are sound. Programs of 0.5 refuse the file and the heap.
  The export throws `DataLost` if a root's [mirrors](../../docs/reference/failures.md#what-a-lost-shard-can-take-with-it) are lost too, or if a group is unfinished and the loss not yet accepted.
- An imported heap's pointers are valid, those that were kept outside it too. So a heap and its copy have the same
  pointers, and one process can have only one of them open at a time. The copy names its new objects with
  [its own ID](../../docs/internals/heap-format.md#pointers). A pointer that the original made after the export throws `NotFound`, and one that another
  copy made throws `UsageError`, as any pointer into a heap that is not open does.
- An import or a clone has its name only once it is whole. Until then `heap list` shows it as `importing`. If the file is damaged or cut,
  the pool is full, or the command is killed or stopped for longer than `owner_timeout`, it is removed.
- An imported heap has a few more records than its original, so the last 128th of a quota, up to 1 MiB, is sold
  only during an import or a clone. A heap that took that part, as it could under 0.4, may need a larger quota to be imported.
- Values are copied as bytes. So an import is refused on a machine with another ABI than the one that exported the file, and names the types that differ. Give `--ignore-abi` if the heap stores none of them,
  or its programs stay on the old kind of machine. Exports of 0.6 and earlier do not say, and are not checked.

`roots` counts a `ListMap`'s keys, and a cache's expired entries too. Its bytes are one copy of the stored keys and values. `(objects)` are all that pointers can name. The servers count, except that a `List` or an ordered map that has changed since its last flush is read whole.

`server forget`: It outlasts the leader, unless that changes while the pool is still `WAITING`.

If a lost shard has run out of room for erasures, its heap's saves wait for a forgotten server's return, and so does the stop of a server with a part of such a shard. Forgetting the server again then gives its copy up for good.

`heap get` shows values so:

| Value | In JSON |
|---|---|
| An integer | Every digit, so use a JSON reader that keeps 64 bits. One of 128 bits is a string, as are `"nan"` and `"inf"`. |
| A pointer | `$pointer`, or `null`. Give its `$type` to `--type` if the root's pointers have several. |
| A variant, a duration or time point | `$index` and `$value`, `$ticks` |
| An array of `char` that reads as text | `$text` and `$bytes` |
| What the layout cannot decode: a `Codec`'s bytes, a class with private fields, text that is not UTF-8 | `$type`, and `$bytes` in hexadecimal. If its codec derives from `FieldCodec`, `$as_fields` is how that would read them. |

## Stored types

Each compiler
names lambdas in its own way, so a type that is declared inside one is known by its own name, without its scope.

## Owning pointers

When an object that has been given up is freed:

| Case | Rule |
|---|---|
| The free needs a remote object or count | It happens in the background. `flush()`, `exists()`, `owners()` and `for_each_object` wait for it. `exists()` on a local object waits only while that object, or anything with owning fields, is being freed. |
| Such frees fill a sixteenth of the budget | The caller makes them itself. |
| A field in local memory still names it | It is freed with the last such field, or as the heap closes or is handed over. |
| The caller is reading the object | It is freed when the guard ends, and `close()` waits for that. |
| A saved value still owns it, or one that an open `update` or write guard may go back to | It is not freed yet, whichever thread dropped it. Each free that waits for a write guard takes 32 B of the budget. Past a quarter of it, a write that could add one throws `BudgetExceeded`. |
| The free fails, as when the object has owning fields and is too large for the budget | The next `flush()` or `close()` does all its work and throws `Error`, once. A destructor or the exit prints the message instead. `Heap::collect` frees what was left. |
| The pool is full | It all works, but for a shared object with no count yet, because release 0.1 made it or the pool had no room for one. Each opening of the heap can make 1,024 such counts, and then gets `PoolFull`. |

When an `update` throws: The last copy of a field counts as moved in, if the callback has ended the variable that it came from, or has erased or freed anything that may own its object.

A `UniquePtr` that comes back from a `SharedField` may have gained other owners. Until they and that field's copies end, a `UniqueField` refuses it with `UsageError`.

Giving up an object of another heap starts a flush of the value's heap.

- The object's heap waits for that flush for a quarter of its own timeout at most, and saves its writes meanwhile.

A `HashMap::clear` of values with owning fields can end in the background.

- An exit finishes such a `clear`. If another thread's guard holds it up for the timeout, the exit saves everything else, leaves the map part cleared, and has status 74.

`Heap::collect`: Its table takes about a byte for each ID where IDs are dense, and up to 66 where they are
  far apart.

## Pipelines

| With batches in progress | |
|---|---|
| The destructor | It waits for the visits, but does not call their functions. Those that wait for its caller's own guards fail. It may run on another thread than the batches' own, and visits that are that thread's tasks then fail. If an update fails, the next flush throws [`UnseenFailure`](../../docs/reference/library.md#errors), unless an exception is what ends the pipeline. |
| `exit(0)` in an `update` | The value is as it was. |
| `fork()` | The batches go on only in the parent. The child's `poll` throws `Forked`. |

A pipeline's thread runs other threads' visits as it polls. If it stops, they take those back after about 0.1 ms.
