# Guard nulls assigned field in outage

**Found by** an independent, model-run test of the client library.

**How it showed.** Two resident pages have a shared style each. While the pool is out of reach for longer than the
timeout, the program assigns one page's style to the other through a write guard. Nothing throws, and a later flush
succeeds. The field is then null, and its old, flushed style has been freed.

**Cause**, with lines as in 0.3.0: ValueChange::adopt_in_place (src/containers/ownership/value_change.cpp:269) takes any failure
to add an owner for a freed object, and clears the field in silence.

**Fix.** Only `NotFound` clears the field. After any other failure it is an extra owner: that is noted in local memory,
under a mark that needs no credit, and a background task adds it to the count when the pool returns. A swap between two
guards gets its marks in the same way, where it used to go unmarked. Marking no longer reads the old marks first, since
an opening now draws its periods at random and so can tell its own.

**Test.** `PausedOwners.AFieldThatAGuardAssignsIsKeptAndCounted`.

**Cost.** A crash before the owner is counted leaves the object to `Heap::collect`.

**Tried and failed.** Nothing.
