# Old coordinator drops every busy new server

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Step 1 of the documented upgrade installs 0.3 everywhere, so a server that crashes before step 2
comes back as 0.3. The 0.2 coordinators then hang up on it four times a second for as long as it has work: "a malformed
message came". It shows as silent, and the pool as DEGRADED. The same follows a rollback of the coordinators.

**Cause**, with lines as in 0.3.0: the server sends LoadReport, which 0.2 cannot decode, with no check of the peer's
release (src/server/net/control_link.cpp:138-140). ReportSlow, ReportBadPath and SetAside from programs are new messages
too.

**Fix.** A server sends load reports on a link only once a ping on it has been accepted, which only a leader of 0.4 or
later does. Programs are still upgraded last, so their newer reports meet no such coordinator.

**Test.** `OldCoordinator.GetsNoLoadReportUntilItShowsThatItIsNew`.

**Cost.** Under a coordinator of 0.3, a newer server reports no load, so none is spread from it until the coordinators
are upgraded.

**Tried and failed.** Nothing.

**Since 0.5** that release is [refused](../old-releases.md), and the code and tests for it are gone.
