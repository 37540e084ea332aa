# One lost datagram outlasted a short timeout

**Found by** the program simulator, in about one seed of 10,000. Its model then [excused any lost datagram](../strict-checkers.md#restored), with no trace made.

**How it showed.** With a timeout of 300 ms and a sound pool, a miss threw `Unavailable`.

**Cause.** A thread that stalls reads its reply late, and the link takes that for a trip of up to 200 ms. With no budget for a prompt repeat, a request then counts as lost only after twice the longest trip.
In the traces the mean trip was 2 ms, and the wait 298 to 400. Later repeats wait four times as long each. Every wait was capped at 500 ms, whatever the timeout.

**Fix.** The cap is a quarter of the heap's timeout if that is less. Going over a stream after two such waits [was a mistake](slow-answer-within-a-short-timeout-is-thrown-away.md).

**Test.** `ReaderWithAShortTimeout.RepeatsALostReadInTimeThoughOneTripWasVeryLong`, which fails with the old cap. In 4,000 seeds that were patched to provoke it, eight such failures became none.

**Cost.** With a timeout under 2 s, an overloaded server gets its repeats sooner. That was not timed.
