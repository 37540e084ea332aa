# An abandoned takeover fenced the owner later

**Found by** an independent, model-run test of the core.

**How it showed.** During a stall of etcd, an open with `take_over` threw `Unavailable`, and its process ended. When etcd returned, the healthy owner was fenced.

**Cause.** The leader drafted the new owner at once, and a draft cannot be taken back.

**Fix.** It first writes to etcd, and goes on only if the asker is still linked. If the asker hangs up after that, but before the record is published, the leader stores another that gives the heap back, and publishes only that.

A leader that is replaced in between leaves the takeover in etcd. So the roll that is stored with it names the deposed owner. Nothing is published until half of the witnesses have the roll, so a successor that finds
most of them without it knows that the asker was never told, and gives the heap back before it publishes anything.

**What is left.** If half of the witnesses have ended too, they may have taken the roll, and the asker may be at work on the heap. Every input of the successor is the same as if they had not. Giving the heap back could then make two owners, so the takeover stands.
An asker can vanish just after any commit point, so no design avoids that. Its open now says so: once it has asked to depose an owner, running out of time throws `OutcomeUnknown`, and not `Unavailable` (`SilentOwner.MayHaveBeenFencedByATakeoverThatTimesOut`).

**Test.** `Ownerships.ATakeoverThatIsGivenUpDuringAStallFencesNobody`, `StalledTakeover.*`.

**Cost.** A takeover by force takes one more write to etcd, and a few hundred bytes in one roll.

**Tried and failed.** The first version waited for every witness. That missed the likeliest case, in which a server dies with the leader's machine.
