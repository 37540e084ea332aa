# Queries beside groups

## The problem

A query reads a map's shards one after another, so a group that was saved meanwhile showed in some and not in others.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Run the query again if a group overlapped | Under steady transfers it never ends |
| Read at a snapshot on the servers | Holds up nobody, but agent calls would need a new message, and servers room for old values |
| Hold back all saving, as a count does | Stops eviction for the length of a query, which may need room itself |
| Groups that change the map wait | Built, and undone. Plain writes, readers and other maps' groups go on. |
| **Groups leave their old values with the query** | Built, and kept |

## How the waiting tried to avoid deadlocks

- The query flushes, and a flush waits for open groups. So a group that meets a query lets go of everything, and runs
  its body again afterwards.
- A group under a write guard cannot let go of that. It goes ahead, and the query starts over if it has read nothing,
  or else throws.
- A callback may wait for another thread's group. So `for_each_batch` and `write_csv` first copy the rows, once the heap
  has run a group. Heaps without groups do not pay for the copy. A group that the callback runs itself goes ahead.
- Queries that follow each other could starve a group, so a new one gives way for up to a second.

## Why it was undone

"Give a query one state of its data, or throw" built it, and "Stop making groups wait for queries" removed it.

- The wrong guess was that a query is short. It waits for the pool, so in an outage
  [groups on local keys waited too](bugs/query-stops-local-groups-while-the-pool-is-down.md).
- The copy did not cover a heap's first group, a full pool or `call_agent`, so
  [a callback could still deadlock](bugs/first-group-deadlocks-with-a-querys-callback.md).

Having the query yield was weighed and not built. If a group spoils the query at once, no query ends under steady
transfers. If it first waits a while, local access still waits for the pool, and every longer query throws where 0.5.0
answered.

## Old values

The other wrong guess was that a snapshot needs the servers. A heap has one owner, and a group holds each old value as it commits. So it hands
those to the running queries, which costs no wait and no message.

A server's result for a page of hashes stands if no old value lies in that page once the result has come. Otherwise the query fetches the rest of the shard,
and puts the old values in place of what it finds. Correcting the server's result would be cheaper, but a minimum or a filter cannot be undone.

- Under steady transfers a query therefore fetches most of its map.
- Old values are kept only for what the query has yet to read, and within an eighth of the budget. Beyond that the query throws, and the groups go on.
- `call_agent` without keys has no agent in the process, so it throws where a query would fetch.
