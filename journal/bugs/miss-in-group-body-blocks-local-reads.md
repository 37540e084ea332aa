# A miss in a group's body blocked local reads

**Found by** an independent, model-run test of a service's life from start to exit.

**How it showed.** A plain read missed in a body during an outage, and other threads' reads of the group's local objects waited it out.

**Cause.** The read passed the group by, so the group kept its objects through the wait.

**Fix.** A plain read of an object or a map's key [takes part in the group](../reads-in-groups.md), which lets go before it waits. A miss on a sequence, a cache or another heap still passes it by.

**Test.** `ReadInGroupTest.ThrowsNothingThroughItsReaderToStartAgain` writes a group's object while its plain read misses.

**Cost.** That of the same fix.

**Tried and failed.** Nothing.
