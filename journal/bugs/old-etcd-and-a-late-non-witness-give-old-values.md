# An old etcd and a late server that was no witness gave old values

**Found by** an independent, model-run test of the pool's fixes.

**How it showed.** That server was cut off, keys were rewritten, the rest lost power, and etcd was restored. Half of the keys had their old values.

**Cause.** A coordinator noted a roll's number only if its lists changed. A server that was already last in the list changed only the count of those that are down.

**Fix.** A change of that count is noted too.

**Test.** Only the case's script.

**Cost.** One more write of the note.

**Tried and failed.** Two tests on the model pool passed without the fix, and were dropped.
