# A lost inner node hid the sound leaves below it

**Found by** a model-run reading of the code.

**How it showed.** With a third of the shards lost, most keys of a tall `OrderedMap` threw `DataLost`, though their leaves were sound.

**Cause.** The only way to a leaf was down from the root.

**Fix.** A descent that meets a loss scans the sound shards for the leaves that no descent reaches. Each leaf names its own range, so those can be
searched, read and changed in place. This needs no record, so it also helps a tree whose root has no mirrors.

A later change lets groups find those leaves, by a search that runs with the group's pins released. Such a leaf grows where another
would split, up to the 64 KiB that a node's 16-bit numbers allow. Large leaves were always valid, so every release can split one once its
parent is back. An erasure in a group also threw `DataLost` if it emptied a sound leaf whose merge needed a lost node. That leaf now stays.

**Test.** `LostRecords.LeavesBelowALostInnerNode*`, `LostRecords.Groups*` and `LostRecords.LeavesThatGrewBelowALostNodeSplitWhenItReturns`.

**Cost.** The first such call reads the whole map, and about 100 B of the budget stay taken for each leaf that it finds. A put that
changes the size of a grown leaf writes all of it, in a group.

**Tried and failed.** Two gaps stay, as [typed errors](../../docs/reference/failures.md#what-a-lost-shard-can-take-with-it) with tests in `LostRecords.*`.

- Such a leaf cannot pass 64 KiB, which is 16 or 32 times its usual size, nor be found first under a write guard. The call changes nothing.
  The first throws `DataLost`. So did the second, though its key was sound and a program might have given it up. It now throws `UsageError`, as any scan does there.
  Making its parent anew would cut off the lost leaves if their servers returned.
  Mirroring every inner node would make a `clear` and an upgrade read the whole tree.
- A `List` cannot be followed past a lost node. The order of what lies between two lost nodes and the rest was only in their links.

Two ways to split without the parent were worked out, and not built. One leaves the new leaf unnamed, and the other turns the leaf into the root of a
subtree. Either needs a new format: if the parent returned, 0.3.0 would take the tree for corrupt, or merge across the unnamed leaf. Either also changes
every descent and merge. So this gap is not shown to be beyond a fix.

## What no fix can reach

For a `List`, the sound shards do not hold the answer. Let the digits be lost nodes, and `b` and `c` be inserted in the middle.
Then `a 1 2 b 3 4 c 5 6 d` and `a 1 4 c 5 2 b 3 6 d` have the same sound nodes, links included, and the same summary.
Both can be built, since a node's ID tells when it was inserted in the middle, and not where. Yet `b` comes first in one, and `c` in the other.
Nor does a sound node show that it is an element. An insertion saves its node before any link to it, so after a crash a node between two lost
neighbours may never have joined the list. A walk that went on would give a wrong order, or an element that was never there.
More links in each node would only raise the number of losses that it takes.

That rules out a fix for every list, but not for the usual one. Nodes that were pushed at the back lie in the order of their IDs, so `List::for_each_sound` goes on at the next sound one,
and first follows its back links (`LostListNodes.*`). It is a call of its own, since a loop or `++` that passed a gap would count wrongly.

It needs an exact summary, as only then are the back links and the range of IDs right. Unless its opening could count the nodes, it searches only above one that was pushed at the back. Elsewhere an unfinished `clear`
may have left nodes that no sound link tells from elements.
