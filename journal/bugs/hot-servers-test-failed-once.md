# The test of a move off a hot server failed once

**Found by** a run of `HotServers.ShardsMoveToAnIdleServerWhenBothCopiesAreHot` on overloaded cores.

**Cause.** Not found. Six runs side by side on one core all passed, in 9 s each.

**Guesses,** from reading. A spare server that loses its cores is avoided for a minute, and takes no shard meanwhile. Or a starved client keeps the servers under the threshold of 2%, so none is hot for 5 s on end.
