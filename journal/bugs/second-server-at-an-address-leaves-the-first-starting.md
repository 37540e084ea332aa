# A second server at an address left the first one starting

**Found by** an independent, model-run test of the pool's latest fixes.

**How it showed.** A server was started with another's `advertise`, and the coordinator restarted. The sound server then stayed
`starting`, and took no repair. No release had it.

**Cause.** Lifelines were kept by address. The second join destroyed the first server's before its greeting, and nothing dialled
it again.

**Fix.** They are kept by server ID.

**Test.** `LifelineTest.TwoServersThatGiveOneAddressEachGetAVerdict`.

**Cost.** None known.

**Tried and failed.** Nothing.
