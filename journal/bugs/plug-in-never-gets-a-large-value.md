# A plug-in call that no server had room for said to try again

**Found by** an independent, model-run test of the core.

**How it showed.** On a healthy pool of 128 MiB servers that held 100 MiB, `call_agent` over a value of 60 MiB waited out
the timeout every time, and threw `Unavailable`.

**Cause.** A server charges a plug-in twice for a value: for the copy in one piece, and for what it may keep. It refused
as it does when other buffers are in the way, so the caller asked again for ever.

**Fix.** The refusal says so if the call would not fit even alone. Once every copy has said that for a second, a call
with keys runs the object in the caller, and one that only servers can run throws `PoolFull`, with what it needs.

Such a call still needs that memory. Nothing tells a server beforehand that a plug-in will keep nothing, and a single
charge would let one that does take the server past its bound.

**Test.** `AgentCallOnSmallServersTest.AValueThatNoServerHasRoomToFeedIsNotWaitedFor`.

**Cost.** None. Programs and servers of 0.3.0 behave as before.

**Tried and failed.** Nothing.
