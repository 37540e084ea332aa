# Rare cases of single calls and commands

These held in release 0.7.0. The manual states the rule that covers each, and the headings are its pages.

## Operating a pool

- A server with a disk that holds nothing stops at once, or after 10 s if no leader answers. One whose disk has failed, and whose shards no server can take, goes only if the other copies' disks work. Once its storage is back, SIGKILL loses nothing.
- A server that the pool [refuses](../../docs/operating/operations.md#what-belongs-to-another-pool) ends 10 s after SIGTERM, unless it has heaps and no disk.
- The message `may be on a refused server` needs a server with this pool's secret, and either its prefix or release 0.5. While that runs, no heap is made, cloned, imported or called absent.

## The `farheap` program

- `heap remove` waits while the pool is `WAITING`.
- A server that is `gone` is listed for ten minutes more, or until it is forgotten if its crash has left the pool with one failure domain.
- The copies of an `unreachable` server are replaced if at least two servers, and at least half, do answer.

## Upgrading a pool

- If a heap is [sealed](../../docs/operating/operations.md#when-a-disk-is-old) during an upgrade, an open under a leader of 0.6 throws `Fenced`, and a server of 0.6 follows no later change to it.
- Under a leader of 0.4 or earlier, the new `farheap heap export` and `clone` only time out.

## Stored types

- For a root of 0.2 or earlier, any `Codec` in its type counts as one that may hide a pointer.
- After an outage has ended a migration, the objects that it had carried over may be left for `Heap::collect` to free. After a crash, so are those whose copies had reached another root or a new object.
- A build that has removed the code on which keys depended also reads all of them, once.
- A plain struct may not have both an array and a field that has no default constructor. One with a flexible array member needs `kFarheapFields`.
- With GCC, a key with unnamed bit-fields compiles, and they are stored as zeros.
- For a type that is vouched for, a root compares its name and size, an aggregate's bases and its fields' types, a small class's padding, and the first name of each of an enumeration's values from 0 to 127.

## Atomic groups

- A heap's first group that writes makes it [format 3](../../docs/internals/heap-format.md), which release 0.2 refuses to open.
- After a crash, the object of a group's unfinished free [stays](../../docs/reference/owning-pointers.md#objects-that-no-root-reaches) if the program fetches it meanwhile, the pool was full, it was freed under a write guard while [another heap might point to it](../../docs/reference/failures.md#plain-pointers), or a `Codec` [may hide a pointer](../../docs/reference/types.md#codecs-and-pointers).
- A full pool lends a journal's room from its repair headroom. Heaps take turns for that loan, and throw `Unavailable` if the line stands still for their timeout, or `PoolFull` if it does not fit.
- Destructors that run as the body unwinds read outside the group.

## Containers

- For packed elements, a second loop over one `scan()` throws `UsageError` unless the first reached the end.
- If elements vary in size, and others take their room during a `sort` or `rearrange`, the container can throw `PoolFull` until there is room for an undo.
- A group that waits for another thread's `sort` or `rearrange` lets go of its objects.

## OrderedMap

- With more than one leaf, `clear()` makes the heap [format 4](../../docs/internals/heap-format.md#ordered-maps).

## DataFrame

- A drop from a root makes the heap [format 5](../../docs/internals/dataframe-format.md#dropped-rows).
- If a limit on its room stops the join that `remove_root` runs, that throws and removes nothing. After another failure the root is still removed, and the join's readers get the error. A query that spills waits while two earlier ones of like or smaller size run. A join has no default limit on its room if one side is a map.

## Clones and backups

- A clone is of [format 5](../../docs/internals/heap-format.md), which programs of 0.4 refuse. Those of 0.5 refuse the export of a heap with lost shards, and its import.

## Handing a heap over

- With an owner of release 0.4, `ask_for_handover` throws `HeapInUse` unless that closes the heap, and `take_over` fences it after 1 s.
- If a call of several steps stalls, only its own thread or task waits once it has ended. The frees of what temporaries own get 5 s, or 2 s beyond the new process's wait.

## Owning pointers

- `collect`'s notes make the heap format 3.
- A guard cannot refuse a `UniqueField` that comes as an rvalue or is constructed in place, or a copy of a field that is itself being written. An object also gets two owners if it is stored elsewhere inside an `update` that throws. If both remain at a flush, or one is a `SharedField`, only `Heap::collect` may free it.

## Elements

- A reference or a loop keeps `*map.get(key)` alive, unless that is a `bool` or an optional one. A function to which that result is forwarded must not return a view of its `*`. Nor may a transform over numbers hide its argument's address in a span or a class.
- A `views::transform` that returns a reference is copied as by an iterator, as in `views::keys` and `values`.
