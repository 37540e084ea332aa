# A crash passed for an earlier planned stop

**Found by** an independent, model-run test of the core.

**How it showed.** A standby missed the end of a planned restart. Once it led, that server's crash was awaited for 30 minutes, on one copy.

**Cause.** The wish to stop was cleared only by a heartbeat that said that the server was restarting.

**Fix.** Each new link clears it. A server that is stopping asks again with every heartbeat.

**Test.** `PlannedStop.IsOverForAStandbyThatHasMissedTheRestart`.

**Cost.** None.

**Tried and failed.** Nothing.
