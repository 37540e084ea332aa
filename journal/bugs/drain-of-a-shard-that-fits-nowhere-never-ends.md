# Drain of a shard that fits nowhere never ends

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A drain is accepted, and never ends.

**Cause,** from reading. The check compares totals (src/coordinator/repair/departure.cpp:143-146), and nothing tells the command that the drain is stuck (apps/farheap/admin_commands.cpp:37-44).

**Fix.** The command fails with the reason once nothing has moved for 15 s and no server will take a remaining shard. The server stays draining.

**Test.** `StuckPool.ADrainSaysThatItsShardFitsNowhere`.

**Cost.** None.

**Tried and failed.** Nothing.
