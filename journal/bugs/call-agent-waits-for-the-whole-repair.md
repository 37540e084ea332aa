# Call agent waits for the whole repair

**Found by** an independent, model-run test of 0.5.0.

**How it showed.** A call throws after 30 s, though the same call then returns at once. A delay between servers slows the repair.

**Cause.** src/client/shard_requests.cpp:170.

**Fix.** None. The owner cannot tell whether its call ended the server. If it did, sending it again before the repair ends the server with the shards' last copies, and saved data is lost.
`AgentCallTest.ACallThatOnlyServersCanRunWaitsForTheRepairAndIsRepeatedOnce` has such a plug-in, and requires every key afterwards. The filling member is no safer, since it has other shards' last copies.

**Test.** `tests/known_bugs/call-agent-waits-for-the-whole-repair`, which is expected to fail.

**Weighed, and not built.** Plug-ins run in processes of their own, so only one that signals its server can end it. If that were made impossible, their calls could be sent again at once.
