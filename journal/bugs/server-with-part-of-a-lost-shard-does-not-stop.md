# A server with a part of a lost shard did not stop

**Found by** the pool simulator's runs with `--losses --disks`: about one seed in 1,500.

**How it showed.** A server was asked to stop, and had not 120 s after the last fault. It said "add a server, or remove the heaps", though the pool had servers to spare. One with a disk waited in the same way.

**Cause.** A shard was lost, because a disk with its later writes had been destroyed and forgotten. `count_needed_copies` takes a forgotten disk for one that may return, and the stopping server had an early span
that the shard might then need. The fills of a lost shard do not pass such a span on, so the server had no heir, and no command ended the wait.

**Fix.** The wait is right, since a hasty `server forget` can be undone. After 15 s the server now names the forgotten servers, and goes once they are back or are forgotten again. That is the word that already ends a lost shard's wait for erasures.

**Test.** `StopWithPartOfALostShard.*` forces it, with and without a disk. Both cases of `NamesTheDiskAndGoesOnceThatIsForgottenAgain` failed without the fix.

**Cost.** The stop still needs an operator.

**Not built.** Passing on every span of a lost shard would need no operator, but takes a fill of a span that touches no member's. Counting a forgotten disk as dead would turn a wait into a loss.
