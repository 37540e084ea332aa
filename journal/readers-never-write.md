# Readers never write

## The problem

Six bugs of 0.7 had a reader of a published heap take an owner's path, or another opening's. The options below were weighed by reading, and only the chosen ones were built.

## What an owner's opening recovers

| Root | An owner | A reader, or `publish` |
|---|---|---|
| `List` | Stores the end node, mends back links, counts, frees strays | The reader works out the first three in memory. `publish` still refuses a mark, which would have every reader walk the list. |
| `Vector`, `Queue` | Undoes a sort, frees strays | `publish` refuses the undo. Strays lie outside the header's range. |
| `Cache` | Counts | `publish` refuses a mark. A reader finishes a count for itself. |
| `OrderedMap` | Counts, and drops what a clear has left | The reader counts. With no root node, the map is empty. |
| `ListMap` | Frees stray chunks | No head leads to them. |

For lists, `publish` could have refused more, by counting keys. That would not help versions that are published already, nor a summary that is lost
afterwards. Keeping the mark until a clear has freed its nodes has the same limits. So the reader got a rebuild of its own.

The rule is held in one place: the gate of a published heap admits nobody, where it used to admit background tasks.

One path is left. A map whose keys 0.3 stored with stray bytes is mended when it is first opened, which takes the key's type, and `publish` does not have that.
By reading, a reader of such a map that no later owner has opened gets `UsageError` from `root()`.

## Two openings of one version

A `Ptr` holds no opening, and a read leaves no trace of when it ends.

| Option | Outcome |
|---|---|
| Share one opening | Each has its own key, runtime, timeout and metrics, and a closed heap's containers must throw. |
| Retry a read whose opening has closed | Reads, prefetches, loops, pipelines and agents would each need it. |
| **Keep the opening that pointers lead to, until the last closes** | No read path changes. Pointers stay with the first, so overlapping openings keep only one. |

The first design always left pointers with the opening that is kept. A program that opens again with a new key, closes the old opening and retires the old key
would then have lost its pointers. So they move if the key, runtime or timeout differs.

## A scratch heap after a pause

| Option | Outcome |
|---|---|
| Ask the pool before each temporary | A query on local data would wait out a failover. |
| Make a heap for each query | Each costs writes to etcd, and needs a leader. |
| **Ask only after the session's thread has missed its ticks** | One round trip, by which time the leader's notice has been read. |
