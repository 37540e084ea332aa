# Ordered map clear leaves old keys

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** No fault is needed. OrderedMap::clear() returns and leaves entries that were there before it began,
if another thread puts other keys.

**Cause**, with lines as in 0.3.0: clear (src/containers/tree/tree.cpp:123) notes where a leaf ends in next_leaf(), lets
the leaf go, and empties it later. If a put splits it in between, only the lower half is emptied, and the walk goes on
past the upper half.

**Fix.** None yet.

**Test.** `tests/known_bugs/ordered-map-clear-leaves-old-keys`, which is expected to fail.
