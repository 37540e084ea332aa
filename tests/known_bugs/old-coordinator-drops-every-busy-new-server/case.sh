# shellcheck shell=bash
# Promise: releases of one protocol version work together; others refuse each other and say why.
# Step 1 of the documented upgrade installs 0.3 everywhere, so a server that crashes before step 2
# comes back as 0.3. The 0.2 coordinators then hang up on it four times a second for as long as it
# has work: "a malformed message came". It shows as silent, and the pool as DEGRADED. The same
# follows a rollback of the coordinators.
# Cause: the server sends LoadReport, which 0.2 cannot decode, with no check of the peer's release
# (src/server/net/control_link.cpp:138-140). ReportSlow, ReportBadPath and SetAside from programs
# are new messages too. Shows every time. Needs OLD_PREFIX. Control: the server comes back as 0.2.
# seconds: 30
# timing
[[ -n ${OLD_PREFIX:-} ]] || unclear "OLD_PREFIX is not set"
PATH=$OLD_PREFIX/bin:$PATH pool 256MiB 2
if triggered; then start_server 7503; else PATH=$OLD_PREFIX/bin:$PATH start_server 7503; fi
wait_for 10 servers_up 3 || unclear "the third server did not start"
(while prog fill h 50 && prog check h 50; do :; done) >prog.out &
degraded=0
for _ in {1..20}; do
  sleep 0.3
  healthy >/dev/null || ((++degraded))
done
joins=$(grep -c '7503 joined' coordinator-7400.log)
((joins <= 2)) || bug "the server joined $joins times, and $degraded of 20 statuses were not healthy"
holds "the server joined $joins times, and $degraded of 20 statuses were not healthy"
