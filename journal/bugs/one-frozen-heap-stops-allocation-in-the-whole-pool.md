# One frozen heap stops allocation in the whole pool

**Found by** an independent, model-run test of [the changes to recovery](../one-history.md).

**How it showed.** After a forced recovery without two of five servers, one frozen heap of 100 KB made every allocation throw `Unavailable`, with 0 B in use.

**Cause.** A frozen heap's record cannot call a shard lost. So its size was guessed as all that its forgotten servers could hold, and that room was kept for ever.

**Fix.** `is_given_up` counts a frozen heap's shard as lost, for the purpose of room, once all servers with its earliest writes are given up.

**Test.** `ForcedRecovery.KeepsNoRoomForAFrozenHeapWhoseServersAreGivenUp`.

**Cost.** As with a lost shard, its tenant may be over its quota when the servers return.
