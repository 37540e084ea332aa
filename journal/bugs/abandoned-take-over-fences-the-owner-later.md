# An abandoned takeover fenced the owner later

**Found by** an independent, model-run test of the core.

**How it showed.** During a stall of etcd, an open with `take_over` threw `Unavailable`, and its process ended. When etcd returned, the healthy owner was fenced.

**Cause.** The leader drafted the new owner at once, and a draft cannot be taken back.

**Fix.** It first writes to etcd, and goes on only if the asker is still linked. If the asker hangs up after that, but before the record is published, the leader stores another that gives the heap back, and publishes only that.

A leader that is replaced in between leaves the takeover in etcd. Its successor cannot know whether the asker was told, so the takeover stands, as if the asker had crashed just after its open.

**Test.** `Ownerships.ATakeoverThatIsGivenUpDuringAStallFencesNobody`, `StalledTakeover.*`.

**Cost.** A takeover by force takes one more write to etcd.

**Tried and failed.** Nothing.
