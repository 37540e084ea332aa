# A host's limit on TLS blocks every connection

**Found by** an independent, model-run test of the wire protocol and surroundings, as a lead.

**How it showed.** With `MaxProtocol = TLSv1.2` in `openssl.cnf`, a common way round old middleboxes, every open and every command
failed, and blamed the coordinator: "is not a farheap peer: check the address and port".

**Cause.** farheap chose the lowest version, the cipher and the group of its own connections, but inherited the highest version.

**Fix.** It chooses that too. Its connections are between its own processes, and have always been TLS 1.3.

**Test.** `OwnOpenSslTest.ItsSettingsMayStopAtAnOlderTls`.

**Cost.** None.

**Tried and failed.** Nothing.
