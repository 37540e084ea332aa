# A server that nobody could reach counted as a copy

**Found by** an independent, model-run test of operators' mistakes.

**How it showed.** A server with a wrong `advertise` got 40 shards of a closed heap, and the status said healthy. One other server
died, and 12 to 15 shards could be neither read nor repaired.

**Cause.** Heartbeats and pulls both go outward, and nothing else was asked of a server.

**Fix.** A server takes shards, and its copies can replace others, only once it has welcomed the leader's lifeline. One that is
heard through two failed attempts is `unreachable` in the status and the log, and is replaced.

**Test.** `UnreachableServer.*`, `Judge.ADiskThatComesBackOutOfReachIsReplaced`,
`LifelineTest.DoesNotTakeAnotherServersAnswerForThat`.

**Cost.** Coordinators must be able to dial servers, which the manual already asked for. A firewall that later blocks new
connections, and leaves the lifeline open, is still noticed only by programs and fills.

**Tried and failed.** Nothing.
