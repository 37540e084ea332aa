# An ordered map whose writes are mostly not groups

## The problem

A B+tree of `Ptr` nodes was flushed with a million keys, took more for a second, and was killed. 16,855 flushed keys could
no longer be found: a split's halves and its parent were saved at different times.

## Which writes are groups

A group copies its objects out at once. With every insert a group, each random insert would send a 2 KiB leaf
twice to each of two servers. So a change within one leaf is a plain write, which is atomic by itself and is sent when the
leaf cools. Only splits and merges are groups. That is safe because a group carries the whole of each node, earlier
plain writes included, and a later plain write cannot be saved without it. About one insert in 80 makes a group.

The cost is the size, which no longer changes in step with the leaves. It is a checkpoint, as a list's is, and a crash costs
one scan. A count in each parent would have made every insert a group of the whole path.

## Choices that were made on paper

| Question | Chosen | Turned down |
|---|---|---|
| Readers beside splits | Each node names its range. A reader holds one pin, and starts again if the leaf is not its own. | Coupling pins holds a parent through a child's miss. Links to siblings make each split write another leaf, which may be remote. |
| The order of keys | The type's `operator<`, through a function pointer | An encoding that sorts as bytes is faster, but silently ignores a struct's own order, and excludes types with a `Codec`. |
| Large values | Inline, up to 32 KiB | A separate object is a second round trip. |
| A node's size | Fixed, so that a change in place needs no credit and no room | Exact sizes save a third of the space, but then every insert may wait for the pool. |
| Iterators | One way, over a copy of a leaf; a range can be reversed | `std::reverse_iterator` steps back on each read, and an end that is an entry can be erased under the loop. |
| Merges | When a leaf falls under a quarter, if its neighbour is local; always when it is empty | Merging at half makes erasures miss. Never merging leaves a queue's scan with ever more empty leaves. |

Keys and values lie in two columns, so a search touches only keys, and entries of fixed size need no offsets.

## Speed

[The guide](figures/calls.md#orderedmap) has the figures. With two million resident entries, lookups and random changes take about
one and a half times what `absl::btree_map` takes, since both mostly wait for DRAM. Inserts in order take five times as long: each pins three
nodes, where the other finds everything in cache. Remembering the last leaf would close some of that, and was not tried.

## A wrong guess

A search first gave up on a damaged tree after 100,000 new starts. With `no-journal` planted, each failing lookup spun through all of them.
A lower limit could fail a writer at a busy end of a sound tree. It now gives up when it is led to the *same* wrong node a hundred times running.

## A loop's copy of its leaf

The copy hid writes that had ended, so a loop that put each next key stopped after the first. Pinning the leaf for each step
would cost a lookup for each entry. Instead each step compares one version number, and searches again from its last key if that has
moved. Seven numbers are shared among the leaves, so another thread's writes cost a loop a search for one in seven, and a group moves them
all. Writers leave them alone while no loop is open.
