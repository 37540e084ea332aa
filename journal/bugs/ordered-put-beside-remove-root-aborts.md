# A put or erase beside `remove_root` aborted

**Found by** an independent, model-run test of the client library.

**How it showed.** Threads changed an `OrderedMap` while another removed its root. The process aborted or crashed.

**Cause.** A small container's objects are erased one by one, and its calls are refused only afterwards. A split or merge that was under
way took its parent and neighbour for granted. [The earlier fix](ordered-map-beside-remove-root-gives-data-lost.md) mended only descents.

**Fix.** A split or merge that lacks a node throws as a descent does: `UsageError` if the map has been removed, and otherwise `DataLost`.
Its group changes nothing.

**Test.** `OrderedMapRaceTest.ASplitThatARemovalOvertakesThrows`.

**Cost.** None.

**Tried and failed.** Closing the container first was rejected. Only a drop can empty a closed one, and servers of 0.2 cannot drop.
