# Held overwrites deadlocked a full pool

**Found by** an independent, model-run test of the core. [Holding overwrites](full-server-cannot-take-back-an-overwrite.md) caused it.

**How it showed.** Four programs with keys of 1,000 B filled a pool of three and overwrote values in place. No node failed, but their
flushes threw `Unavailable`.

**Cause.** A member that holds a run waits until every member has seen the stream as it then stood. A crowded member refused that stream
once its tail had 64 KiB. Only a watermark ends that, and the watermark waited for the first member.

**Fix.** A long tail does not stop the run after those that every member has seen. The owner says how far that is after each refusal, so
the crowded member follows the other a run at a time. It stops if the other falls silent. The only member of a shard, or a member of a
lost one, goes by the watermark alone.

**Test.** `CrowdedServer.TakesTheRunThatAHoldingMemberWaitsFor` and `ThatIsTheOnlyMemberTakesNoMoreForHavingSeenItAll`.

**Cost.** A crowded member's tail can grow one run longer than the other member's. The server's bound on memory still applies.

**Tried and failed.** Nothing. Rewinding the holding member early was ruled out by reading: a held write that a later one has overtaken
still waits for all to see the later one.
