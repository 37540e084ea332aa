# A root that is removed in an outage leaves what it owns

**Found by** the model that made temporaries outlast outages.

**How it shows.** An outage begins in the midst of `remove_root`, and lasts for the timeout. The name is gone, but the objects that the
root's values own stay in the pool until `Heap::collect`. The next flush throws `Error` to say so. Nothing is lost.

**Cause.** The removal is not taken up again after the outage, and the next owner does not know the root's type.

**Test.** `FreeingInOutage.ARemovedRootIsFreedAfterwards`.

**Fix.** A background task goes on with it, as for a temporary, and a flush waits for that.

**Cost.** Until then old handles can see what is left, as another thread can during any removal. They throw `UsageError` afterwards.
