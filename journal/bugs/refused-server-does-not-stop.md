# Refused server does not stop

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A running server that is refused as another pool's does not obey `SIGTERM`.

**Cause,** from reading. 8219bbb8. ControlLink::follow_stop_request (src/server/net/control_link.cpp:100) lets a refused server go only before its briefing. In the control the coordinator's note survives, so the pool keeps its ID.

**Fix.** A refused server that no leader has answered for 10 s ends, if it has a disk or holds no heap. One with heaps in its memory alone stays, as any server with a last copy does, and its log says why and that `SIGKILL` gives them up.

**Test.** `RefusedStop.*`.

**Cost.** None.

**Tried and failed.** Letting that one go too was ruled out: a mistaken `pool init` and a routine restart would together lose saved data.
