# Ordered map clear leaves old keys

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** No fault is needed. OrderedMap::clear() returns and leaves entries that were there before it began,
if another thread puts other keys.

**Cause**, with lines as in 0.3.0: clear (src/containers/tree/tree.cpp:123) notes where a leaf ends in next_leaf(), lets
the leaf go, and empties it later. If a put splits it in between, only the lower half is emptied, and the walk goes on
past the upper half.

**Fix.** `clear()` now takes effect at one instant, as a `HashMap`'s does. It holds the root, has the root's erasure
saved first, and drops the container. The count belongs to a drop's stamp, and a group that the clear overtakes starts
again. A tree with no root is empty, so a crash leaves all or nothing. A single leaf is emptied in place. Servers of 0.2
cannot drop, so with those it still goes a leaf at a time, from where each leaf ended while it was held.

**Test.** `OrderedMapRaceTest.AClear*`, `AWriteThatAClearOvertakes*`, `AGroupThatAClearOvertakes*` and
`WhatFollowsAClear*`.

**Cost.** Clearing a map of several leaves makes the heap format 4. Opening a map reads its root, and scans it if there
is none. The count takes a spin lock.

**Tried and failed.** Mending the walk alone was rejected: a group that wrote on both sides of it would have been left
in half.
