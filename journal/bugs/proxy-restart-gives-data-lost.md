# A proxy's restart gave DataLost

**Found by** two independent, model-run tests, of the core and of the operator's tools.

**How it showed.** A TCP proxy at the servers' advertised addresses restarted. No server died, but every shard
was called lost, and reads threw `DataLost` until the servers were heard again.

**Cause.** A [lifeline](rejecting-firewall-gives-data-lost.md) takes an orderly close and a refusal for proof
that the process has ended. A proxy gives both as it ends.

**Fix.** A server says in its heartbeats when its advertised address is not its own socket. Its lifeline then
proves nothing.

**Test.** `ServerTest.SaysWhetherItsAdvertisedAddressIsItsOwnSocket`,
`SharedAddress.TheEndOfALifelineIsNoProofThroughAProxy`.

**Cost.** If both of a shard's servers die behind a proxy or a NAT, reads throw `Unavailable` until they are
restarted or forgotten.

**Left open.** A transparent proxy, which takes over the server's own address, is not recognised. Nor is any
proxy in front of a server of 0.3.

**Tried and failed.** Nothing.
