# A new leader oversold a quota beside a silent server

**Found by** an independent, model-run test of the operator's tools. 0.3.0 has it too.

**How it showed.** A tenant had filled a quota of 60 MiB. The coordinator restarted while one server of three was paused for 2 s, and
the tenant then had 80 MiB.

**Cause.** A server that a new leader had yet to hear was taken to hold whole copies, but had reported no bytes.

**Fix.** Its copies count as missing, at the size of their partners.

**Test.** `Spaces.AQuotaCountsTheCopiesOnAServerThatANewLeaderHasYetToHear`.

**Cost.** None. A shard whose servers are both silent needed [its own fix](quota-leaves-out-a-shard-on-two-silent-servers.md).

**Tried and failed.** Nothing.
