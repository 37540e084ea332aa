# A firewall that rejected live servers gave DataLost

**Found by** an independent, model-run test of replication.

**How it showed.** Reads threw `DataLost` while a firewall rejected two servers, and worked again afterwards.

**Cause.** A refused connection was taken as proof that the process had ended.

**Fix.** A refusal still starts the repair at once, but a loss needs proof: another server at the address, an
operator's `forget`, or a lifeline. That is an idle connection from each coordinator to each server, which the
kernel closes in good order when the process ends, and which a firewall can only reset.

**Test.** `LastCopy.BehindARejectingFirewallIsUnavailableAndNotLost`, `LifelineTest.*`.

**Cost.** One idle connection for each coordinator and server. If both of a shard's servers die while no
coordinator runs, or their hosts reboot, reads throw `Unavailable` until the servers are restarted or
forgotten.

**Tried and failed.** The server's own link cannot give the proof. The coordinator writes on it, and a process
that is killed with unread input resets its connection just as a firewall does.
