# Group erase throws pool full

**Found by** an independent, model-run test of groups and the ordered map.

**How it showed.** An OrderedMap is used as a queue, as docs/guides/groups.md suggests. Once the pool is full, group.erase of
its first entry throws PoolFull however often it is tried, so the consumer can never free any room.

**Cause**, with lines as in 0.3.0: the erasure merges leaves in the caller's group
(src/containers/tree/tree_editor.cpp:84), and the merge keeps the left node (:148-150), which must grow, and so needs
credit. A plain erase swallows that error.

**Fix.** A merge keeps the larger of its two nodes. What may still grow, such as a longer bound or an inner node, spends
no credit, since the merge frees a whole node. A group that also splits or rewrites a node of the same map pays as
before.

**Test.** `ContainersInFullPoolTest.GroupsEmptyAnOrderedMap`.

**Cost.** A merge may take a few KiB of one server's repair headroom while it frees as much on another.

**Tried and failed.** Nothing.
