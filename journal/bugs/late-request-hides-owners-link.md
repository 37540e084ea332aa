# A late request hid an owner's link

**Found by** a model-run reading of the coordinator.

**How it showed.** An owner redialled, and a request from its old link arrived after one from the new. When the old link closed, the
leader took the owner to have none. It sent it no records and no pings, until its next request.

**Cause.** Each request made its link the owner's.

**Fix.** Links are numbered in order, and one owner's never goes back to an earlier one.

**Test.** `Ownerships.ALateRequestOnAnOldLinkDoesNotHideTheOwnersNewOne`.

**Cost.** None.
