# A stand-in outlasts its container

**Found by** an independent, model-run test of named elements.

**How it showed.** A lambda made a temporary `List` and returned `names.front()`. Its type is deduced as the stand-in, and reading that used freed memory.
So did an iterator or a `scan()` that was kept as long.

**Cause.** Each had a plain pointer to its container's state. That is freed once the container is removed or its heap closed, and the last handle has gone.

**Fix.** Each carries a `Lifeline`: the address of a cell that is never freed, and the number that was in it. The number changes when the container is removed,
its heap closes, or a temporary loses its last handle. Every use compares the two first, and throws `UsageError`. An `auto x` that already has its value still gives it.
A `scan()` of packed elements holds a handle, which costs one count for the whole pass.

Three things went with that:

- The background empties a temporary, so a number that changed only with the state's end would race with it in a program of one thread.
- Watches named their container by its address, so the next container there would have given its bytes to an old one. They now use the number.
- `auto x` is a copy to its program, which may read it while another thread ends the container. Its first read, which is a slow path, holds the container.

**Test.** `EndedContainerTest.*`.

**Cost.** A load and a comparison for each use, and 16 bytes in an iterator. It was not timed.

**Wrong guess.** The first account said that a fix needs a count in each stand-in, which is two contended atomic operations on a read of 3 ns. Nothing need keep the container, if a use may throw.

**Rejected, without being built.** A pool of whole states, with the number inside, saves 8 bytes. It would keep 7 KB for each container of the peak, and hide a stale pointer from AddressSanitizer.
