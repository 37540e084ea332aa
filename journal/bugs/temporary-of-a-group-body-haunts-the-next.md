# A temporary that ended in a group's body left its entries to the next

**Found by** an independent, model-run test of the client library.

**How it showed.** A body wrote to a scratch temporary through its group. Later temporaries began with that entry.
Making one in a body also threw `UsageError` unless an earlier one had been recycled.

**Cause.** The group kept a plain pointer to the container. The last handle ended with the body, the recycler emptied
the container and offered it again, and the commit then wrote to it.

**Fix.** A group holds a handle of each temporary that it uses. A body that needs a new temporary steps out of the group
to make it.

**Test.** `GroupTemporaryTest.OneThatEndsInTheBodyLeavesNothingToTheNext` and
`GroupScratchTest.TheBodyCanMakeOneThoughNoneIsRecycled`.

**Cost.** A group takes one uncontended lock and one reference for each temporary that it uses.

**Tried and failed.** Nothing.
