# A move's leaver erased the last copy on a late order

**Found by** an independent, model-run test that followed up earlier leads.

**How it showed.** The two servers that a move was ending on died while the order to the leaver was on its
way. The leaver obeyed, and the shard was lost.

**Cause.** The order was judged safe when it was given, and the record forgot the copy at once.

**Fix.** The leader only releases the copy, which stays on record. Its server erases it once both members have
answered a ping sent after the order arrived. If a member fails first, the leader recalls the copy, and uses
it if its server confirms that it still has it.

**Test.** `LastCopy.OnALeaverIsKeptIfTheOthersDieBeforeItsOrderArrives`,
`LastCopy.ThatALeaverHasErasedIsNotTakenForAnEmptyShard`.

**Cost.** One more change to the record, and one round trip, for each round of moves. A leaver that cannot
reach the members keeps its copy for 3 s.

**Tried and failed.** A delay, or a second order from the leader, only moves the window: the last order can be
late too. The check has to be made where the order arrives.
At first a silent leaver's copy was dropped without a release. The simulator then lost a shard while that order
waited 12 s for etcd (`LastCopy.OnASilentLeaver*`).
