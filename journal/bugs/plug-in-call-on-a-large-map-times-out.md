# A plug-in call on a large map timed out

**Found by** an independent, model-run test of the operator's tools. [Running plug-ins apart](plug-in-crash-ends-several-servers.md) caused it.

**How it showed.** With no fault, a plug-in that only counted threw `Unavailable` on a map of 20 million small entries.

**Cause.** A page had up to 120,000 small objects, each of which now costs a round trip. A request waited for all of its call's pages before it, past the timeout.

**Fix.** A plug-in's page ends after about 2,000 objects.

**Test.** `AgentCallTest.APlugInsPageHasFewObjectsHoweverSmallTheyAre`.

**Cost.** More partial results. The call is still far slower than in 0.3.0, for the round trips.

**Tried and failed.** Nothing.
