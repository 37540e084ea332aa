# An abandoned takeover fenced the owner later

**Found by** an independent, model-run test of the core.

**How it showed.** During a stall of etcd, an open with `take_over` threw `Unavailable`, and its process ended. When etcd returned, the healthy owner was fenced.

**Cause.** The leader drafted the new owner at once, and a draft cannot be taken back.

**Fix.** It first writes to etcd, and goes on only if the asker is still linked. A stall that begins between that write and the next still has the old effect.

**Test.** `Ownerships.ATakeoverThatIsGivenUpDuringAStallFencesNobody`.

**Cost.** A takeover by force takes one more write to etcd.

**Tried and failed.** Nothing.
