# A full server got no room for a minute

`Chaos.LargeObjectsHasNoViolation` failed once, on a busy machine. Three heaps were filling four servers of 128 MiB with values of up to 8 MiB, and no fault had come yet.
That took 67 s, where it takes 3 to 8. Puts threw `PoolFull` with "a server is full, and the pool did not make room in time", and two growing updates threw `Unavailable` after 10.5 and 10.9 s. Nothing was lost, and no answer was wrong.

**Not traced.** The leader logged nothing in that time. Either no move was begun, or one did not end. It did not recur in 84 runs of the same command, 12 or 24 at a time.
The code for credit had not changed since the test last passed. The source of a drain's moves, the pace of a repair's pages and the size of a batch had.
