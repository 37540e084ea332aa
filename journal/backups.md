# Backups: keeping pointers valid, and leaving nothing behind

## Pointers

A `Ptr` is its heap's ID and an object's number, and it can be anywhere: in a key, behind a `Codec`, in compressed bytes.
The same ID seeds every key's hash and every checksum. Only the last option was built.

| Option | Why not |
|---|---|
| Rewrite the pointers | They cannot be found. A search for the ID's 8 bytes misses encoded ones, and changes the order of sorted ones. |
| Give the new heap the old ID | It fails beside the source, which is the usual way to test a backup. It also fails after the source is removed: coordinators and servers remember a removed ID on purpose, so that a sleeper cannot bring it back. |
| Two IDs: the pool's, and the one that pointers hold | Chosen. Hashes and checksums are made afresh by ordinary writes, so the new pool may have any number of shards. |

A pointer already finds its heap through a table in the process, so the hit path is unchanged. The price is that one
process cannot have a heap and its copy open together, since a pointer could mean either. Opening the second throws.
Only imported heaps get format 3, so no other heap shuts out an earlier library.

## A crash in mid-import

| Option | Why not |
|---|---|
| Import under the real name, with a mark that opens refuse | The heap and its space stay until someone notices, and a program that opens the name first can race with the mark. |
| A parent process that cleans up | It dies with the machine. |
| A reserved name, a rename at the end, and removal by the coordinator | Chosen. |

The reserved name has a tab, which no released coordinator accepts in a name. So no existing heap can have it, and no
record or message needed a new field. The danger is an etcd backup taken during an import: restored later, it gives a
finished heap its unfinished name again, and no owner. So a heap is removed only while a server that holds it is up and
reports no newer record.

The file is checked as it is read, not beforehand. That lets it be a pipe, and the cleanup is needed anyway.

## Speed

This is the first version. Both now share the code of [clones](clones.md).

Export reads pages straight from the servers, eight at a time, and keeps nothing resident. Import uses blind puts on up
to four threads. Each figure is one run on a machine with a load average near 50 on 32 cores, with four servers over
loopback, so only their sizes mean anything. Every value was checked afterwards.

| Heap | Export, to a file | Import |
|---|---|---|
| 1,000 objects of 256 B | 0.10 s | 0.09 s |
| 6 million of 256 B | 2.6 s | 4.7 s, and 420 MB of RAM |
| 12 of 64 MiB | 2.8 s | 1.6 s, and 900 MB of RAM |
| 3,000 maps of 16 entries | 5.2 s | 0.19 s |

Many small roots are the slow case, because a scan asks each of 64 shards about each container. More pages in flight
would hide that, but a page can be 64 MiB. The fix is a request that walks a whole shard, as repair's does.
