# A lookup beside `remove_root` reported a loss

**Found by** an independent, model-run test of the client library. 0.3.0 has it too.

**How it showed.** An `OrderedMap::get` that was under way while another thread removed the root threw `DataLost`, in a healthy pool.

**Cause.** A small container's objects are erased one by one, and its calls are refused only afterwards. So the lookup found nodes missing.

**Fix.** A descent that finds the nodes inconsistent first asks whether the tree has been removed, and then throws `UsageError`.

**Test.** `OrderedMapRaceTest.ALookupThatARemovalOvertakesReportsNoLoss`.

**Cost.** None.

**Tried and failed.** Nothing.
