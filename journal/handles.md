# Handles that do not pass for values

## The problem

A container is a handle. Ported code [emptied a root through a copy](bugs/copy-of-a-container-changes-the-original.md), and [swapped a temporary into a root's place](bugs/swap-with-a-temporary-loses-flushed-writes.md).

## The options

Only the last was built.

| Option | Result |
|---|---|
| Copy the elements | A by-value parameter would silently copy more than RAM holds, and programs that share on purpose would change their meaning. |
| An `explicit` copy constructor | A lambda's capture and a member's initialiser would still share. |
| Move only, with `share()` | Chosen. Every old copy is a compile error. |

Assignment stays, since members start as empty handles. Whether a handle names a root is known only at run time, so assigning a temporary over a root throws.
A handle remembers that after it is moved from, which catches a swap made of three moves.

One root could at first be assigned over another, since `std::vector::erase` needs it. But [`live = std::move(staged)`](bugs/assigning-one-root-to-another-moves-nothing.md) is the same call, so both now throw.
`log = heap.root<Log>("tuesday")` is right as it stands, and no overload tells its operand from a moved name. A by-value `operator=` would, but would destroy a refused temporary.
So `root()` and `share()` take an argument that lasts until their expression ends, and their result may replace another root until then.
A whole function can run within that expression, as in `rotate(heap.root<Log>("a"), heap.root<Log>("b"))`, so [two handles of one expression](bugs/one-argument-replaces-another-root.md) may not replace each other.
A root of another heap may also replace a handle that is closed or moved from, so that a struct with a heap and its handles can be moved.

`std::swap` is refused by an assertion in its body. A deleted one would make containers fail `std::movable`, which views ask for.

`DataFrame` [followed later](bugs/copy-of-a-dataframe-shares-its-rows.md).
