# A plug-in call with no keys needed room for twice its largest value

**Found by** an independent, model-run test of the core, as [a call that waited for ever](plug-in-never-gets-a-large-value.md).

**How it showed.** On servers of 128 MiB that held 100 MiB, `call_agent` with no keys threw `PoolFull` at a value of 60 MiB.

**Cause.** `Agent::feed` takes a value in one stretch, so feeding it takes a copy. The server also charged for another that the plug-in might keep.

**Fix.** With room for only one copy, which even a full server has, the plug-in's process is fed under an `RLIMIT_DATA` that leaves no room for
a second. So only a plug-in that does keep such a value gets `PoolFull`, and the server stays within its bound.

**Test.** `AgentCallOnSmallServersTest.APlugInThatKeepsNoCopyNeedsNoRoomForOne`.

**Cost.** Any failure of a plug-in during such a feed is taken for a lack of memory. A build with a sanitizer sets no limit.

**Tried and failed.** Nothing.
