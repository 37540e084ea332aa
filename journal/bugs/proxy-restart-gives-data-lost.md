# A proxy's restart gave DataLost

**Found by** two independent, model-run tests, of the core and of the operator's tools.

**How it showed.** A TCP proxy at the servers' advertised addresses restarted. No server died, but every shard
was called lost, and reads threw `DataLost` until the servers were heard again.

**Cause.** A [lifeline](rejecting-firewall-gives-data-lost.md) takes an orderly close and a refusal for proof
that the process has ended. A proxy gives both as it ends.

**Fix.** A server says in its heartbeats when its advertised address is not its own socket. Its lifeline then
proves nothing. That left out transparent proxies, and any in front of a server of 0.3. So a lifeline now greets the server,
and counts only if the answer names the port that it really came from. The server's own link must have closed too.
A proxy can keep ports, so the lifeline also asks for a TCP segment size of 877 bytes, and the answer must name the size that its own
socket has. That is settled in each connection's handshake, which a NAT passes on and a proxy ends. Only a proxy that was made to copy
it could pass, as it could copy anything else that a socket shows.

**Test.** `ServerTest.SaysWhetherItsAdvertisedAddressIsItsOwnSocket`,
`ServerTest.TellsAPeerOfThePoolWhichPortItCameFrom`, `SharedAddress.TheEndOfALifelineIsNoProof*`, `LifelineTest.TheyAreNot*`.

**Cost.** If both of a shard's servers die behind a proxy, a NAT or a firewall that answers handshakes itself, or are of 0.3, reads throw `Unavailable` until they are
restarted or forgotten.

**Tried and failed.** Doing without lifelines was ruled out on reading: the loss of two killed servers would be `Unavailable` until
an operator acted, where 0.3.0 documents `DataLost`.
