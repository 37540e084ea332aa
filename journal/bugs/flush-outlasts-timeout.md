# A flush outlasted the timeout

**Found by** chaos runs, and a model's comparison of the headers with the docs.

**How it showed.** Behind a slow link, or in a failover, a flush went on past `HeapOptions::timeout` without an error. In 0.3.0
the header said that the timeout is how long a call waits for the pool. The page of promises said that a flush can succeed after it.

**Cause.** Every wait for saves begins its timeout anew at each save that the pool confirms.

**Fix.** None in the code. The page of promises was right, and the header now agrees with it: a flush throws once nothing has been
saved for the timeout. So the time of a flush has no bound, as in 0.3.0.

**Test.** `Waits.AFlushGoesOnForAsLongAsSavesDo`.

**Tried and failed.** One timeout for the whole of a `flush()` was built, and undone after a second model's review, since it was
worse than what it cured:

- A flush of more than the link carries in one timeout threw on a healthy pool. At 10 Gb/s and the default of 30 s, that is
  about 18 GB with two copies, and the design is for 48 GB of RAM.
- A program that followed 0.3.0's promises, and took `Unavailable` for an outage, would die of it and lose the writes.
- While other threads kept dirtying that much, every repeat threw too, so no barrier could ever complete.

No flush can both cover every earlier write and end in a fixed time, since a write in place never waits.
