# Refused server does not stop

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** A running server that is refused as another pool's does not obey `SIGTERM`.

**Cause,** from reading. 8219bbb8. ControlLink::follow_stop_request (src/server/net/control_link.cpp:100) lets a refused server go only before its briefing. In the control the coordinator's note survives, so the pool keeps its ID.

**Fix.** None yet. One to try: Staying is the safe choice, so have the manual and that line of the log say that it is refused, and needs SIGKILL.

**Test.** `tests/known_bugs/refused-server-does-not-stop`, which is expected to fail.

**Cost.** None yet.

**Tried and failed.** No fix has been tried.
