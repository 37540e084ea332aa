# A leader behind a firewall called the pool full

**Found by** an independent, model-run test of the pool's latest fixes.

**How it showed.** One coordinator heard the servers but could not dial them. Two seconds after it took the lead, a program got
`PoolFull` in a pool that was 2% full, and the sound standby never took over. No release had it.

**Cause.** The fix for [unreachable servers](unreachable-server-counts-as-a-copy.md) believed the leader's own dials, even against
every server. The election counted only the servers heard.

**Fix.** The election counts those that are heard and reached. An unreachable server is replaced, and loses its capacity, only
while at least two servers, and at least half, are reached.

**Test.** `FirewalledLeader.*`.

**Cost.** With no better standby, such a leader still gives no shard to a server that it cannot dial, so it may make no heap and
no repair. If most servers really have a wrong address, their copies stay where they are. The status names them either way.

**Tried and failed.** Nothing.
