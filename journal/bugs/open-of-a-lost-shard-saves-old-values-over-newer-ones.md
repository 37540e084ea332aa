# Opening a lost shard saved old values over newer ones

**Found by** an independent, model-run test of the pool.

**How it showed.** A was cut off, C died, and B was paused and forgotten. A program merely opened the heap. When B returned, two thirds of the keys read old values.

**Cause.** The record that marked the shard lost also admitted A with its old copy, whose tail the new owner saved again.

**Fix.** As for [a server that is catching up](old-tail-of-a-catching-up-server-overwrites-flushed-values.md).

**Test.** `OldTail.IsNotSavedAgainIfItsServerJoinsAsTheShardIsLost`.

**Cost.** The same.

**Tried and failed.** With the owner's rule alone, the test's write to the lost shard never ended, because A was the second member. Hence the leader's order.
