# The dataframe's layout

Figures are from `farheap-bench dataframe --cap 128MiB --data 1600MiB` (60 million trips of 18
columns), on 16 of 32 vCPUs of AMD EPYC, a shared virtual machine, over loopback. Each is one run.

## Row groups, or an object for each column

A column store would keep each column in objects of its own, and read only those that a query needs.
But keys hash to servers independently, and an agent sees one object at a time. With that layout the
fares and the distances of the same trips are on different servers, so no agent could sum one where
the other is over five.

The alternative is a row group: about 1,100 trips with all their columns, column by column, in one
object of 32 KiB. Its cost is that whoever reads one column reads them all.

The filtered aggregate uses 3 of the 18 columns:

| Layout | Time | Bytes moved |
|---|---|---|
| Row groups, through agents | 0.055 s | 2.1 MiB |
| Row groups, fetched | 0.225 s | 1,605 MiB |
| Only the three columns, fetched | 0.059 s | 285 MiB |
| Row groups, all resident | 0.039 s | |

The third row stands in for separate columns (commit 89c0608, `--narrow`). It is not that layout in
full. It fetches a copy of the frame that has only those columns, so nothing has to be lined up.

I expected agents to win by far, and on loopback they tie. Row groups stay because the tie costs the
other layout over a hundred times the traffic. 285 MiB in 0.059 s is 40 Gbit/s into one process, and
the customer has 300 such processes. Separate columns also get slower with each column that a query
uses, and need an object for each column to gather one row.

Projection by an agent covers the layout's weak case. A `select` of at most half the columns has the
servers copy out those columns' bytes, without decoding them.

Placing a group's columns on one server would give the best of both. It needs keys that share a shard
and agents that see several objects, so it changes the protocol. I did not build it.

## Encoding

Each column of each group is base + step × code, with codes of whole bytes. Prices are stored as
cents where that is exact, and strings get a dictionary. A trip takes 28 bytes, against about 150 in
plain arrays. Codes of any number of bits would be smaller. I kept whole bytes, without measuring the
alternative, because the rows that pass a filter can then be read directly.

## Appends and crashes

Rows never change, and one header says how many groups exist. So a query's snapshot is one read, and
an append is atomic: its groups go first, and the header follows.

The newest rows could have waited in local memory until a flush. Then `flush()` would be the call that
needs room in the pool, and it has to work when the pool is full. They go into the header object
itself instead, so `PoolFull` comes from the append. The price is that a one-row append copies that
object, and takes microseconds.
