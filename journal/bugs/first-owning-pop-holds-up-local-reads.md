# A pop that waited for the pool held up reads of local elements

**Found by** an independent, model-run test of the containers.

**How it showed.** In an outage, one thread made the process's first pop of an element with an owning field. Another
thread's read of a newly pushed element then waited for the pop's whole timeout. Reads beside a swap did the same.

**Cause.** A pop marks the objects that it moves, while it holds the stage's lock or the chunk's pin. The first
mark read the heap's old marks from the pool, and any mark may have to wait for credit, or for room to be saved.

**Fix.** An earlier fix stopped marks from reading the old ones. For the other waits, `start_moves`
lets go of the element if a mark cannot be made at once, makes the mark with nothing held, and
starts again. Pops of every sequence, `HashMap::take` and swaps all use it.

**Test.** `PausedOwners.APopOrASwapThatWaitsForThePoolHoldsUpNoNeighbour`.

**Cost.** Each moved field takes one more look at the marks and the credit. A move that has to wait also costs an
exception.

**Tried and failed.** Nothing. Marks that take no credit would never wait, but could overdraw a full pool unseen.
