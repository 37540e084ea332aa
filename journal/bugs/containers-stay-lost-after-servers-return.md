# Containers stayed lost after their servers had returned

**Found by** an independent, model-run test of the core.

**How it showed.** A program restarted after a crash while two servers were forgotten. They returned, and the pool was
healthy. Until the heap was opened again, `size()` of a `List`, a `Cache` or an `OrderedMap` threw `DataLost`, and so did
every insertion in the list.

**Cause.** Each counts its elements again after a crash, and remembered for good that this had met a loss.

**Fix.** A list or an ordered map repeats its count when that is next needed after a shard has
returned (`Rebuild`). The map may be changing by then, so it walks its leaves, and starts again if its size changed
meanwhile. A cache notes where each lost shard stopped its recount, and goes on from there. Its `clear` also puts back in
line the entries that had left it because they were lost.

Two rarer ways still make a cache's totals throw until the next opening: a put that replaced a lost entry, and a shard
that was lost between the recount's listing of a key and its read of that entry.

**Test.** `ReturnedShards.*`.

**Cost.** The first such call after a return reads the container again, and other changes to a list or a map wait for it.

**Tried and failed.** Nothing.
