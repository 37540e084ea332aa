# An interface round the runtime's core

## The problem

The index, log, evictor, fetcher, outbox and barrier are about to be rebuilt for speed, and nothing marked where they ended. At 3dd9ab7e `Space`
had 103 methods, 63 files included `OpenHeap`, and containers reached through both, as in `heap().engine().store().arena.charge(…)` and
`heap().outbox().seal()`. The catalog, which knows only stored formats, shared a folder with the fetcher, and each included the other.

## Options

| Option | Verdict |
|---|---|
| Have containers use only the public `ObjectSpace` | It lacks unpaid writes, reserved credit and ordered saves, which users should not see. |
| Plain classes whose methods each core defines, chosen at link time | No indirect calls, but 90 one-line forwarders, and two cores could not be compared in one process. |
| Abstract classes | Chosen. No forwarders, and an old and a new core can live side by side until the new one wins. |

The calls of a hit are not virtual: the public `ObjectSpace::read` and `write`, the pins and `KeyBatch` are defined inside the core. A `Ptr`'s read is
the exception, with one indirect jump. `Caller` keeps its counters inline for the same reason, since each update of a `Vector`'s last element touches them.

## What moved

- `catalog/` has the roots, IDs, temporaries, mirrors, pending frees and agent calls. It stands on the interface like a container.
- `formats/` has the journal's and the mirrors' encodings, which any core must write as they are.
- The core called upward in eleven places. Those are now `CatalogHooks` and `GroupHooks`.

`scripts/check_layers.py` fails if a container, group, the catalog or the collector includes a header of the core.

## What is still wide

`Space` and `OpenHeap` have about 55 and 40 calls. That is what the layers above really use, and a new core must give all of it. A third are for
ordering, groups and temporaries, and could merge only with changes of behaviour, which were left out of a step that had to change none.
`api/` still includes the core, for opening, `fork` and `exit`. Eleven files of tests look inside it too, through `core_of`, and must be
replaced with it.
