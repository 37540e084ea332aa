# A plug-in call with no keys needs room for twice its largest value

**Found by** an independent, model-run test of the core, as [a call that waited for ever](plug-in-never-gets-a-large-value.md).

**How it shows.** On servers of 128 MiB that hold 100 MiB, `call_agent` with no keys throws `PoolFull` at a value of 60 MiB. Nothing is lost.

**Cause.** `Agent::feed` takes a value in one stretch, and the store holds it in pieces, so feeding it takes a copy. The plug-in may keep another.

**Why it is open.** This form of the call has no agent in the caller, so only a server can run the object, and a server with
no room for the copy could do so only by passing its bound. Charging for one copy would let a plug-in that keeps the value pass it too.
A call with keys has no such limit.

**Test.** `AgentCallOnSmallServersTest.KnownBugACallWithNoKeysNeedsRoomForItsLargestValue`.

**Tried and failed.** Nothing.
