# Maintenance never guesses

## The problem

Four calls that look after stored data took a doubt for a yes. Tests on 0.6.0 showed each.

| Call | Its guess | What went wrong |
|---|---|---|
| `collect(name)` | No pointer is in a file, a number or another heap | It freed live objects. |
| `collect`, with `kShowsPointers` | Earlier builds of the codec showed pointers too | The same |
| `root()` on a root of 0.2 | Its first opener has the stored fields | Swapped fields were misread, and the right program was then refused. |
| `root()` on a map of 0.3 | Of two entries for a key, the usual spelling is the true one | An erased key stayed in loops and counts. |

The stored bytes cannot settle any of them. So each now throws, and its error names what the program can say.

## What the program says

| Doubt | Chosen | Not chosen |
|---|---|---|
| Pointers elsewhere | `keep`, or `kNoPointersElsewhere` | Only `keep`. People would pass one that keeps nothing, and lose the check of the records of owners in other heaps. |
| An earlier codec | `kOldValuesShowPointers`, a second line that is about the past | No waiver but a migration. The heap's own record of the codec outlasts any root, so it could never be collected again. Most programs first hear of `kShowsPointers` from a refusal, so that would be the usual case. |
| Fields of 0.2 | `confirm_root_type`, or a migration | Only a migration, which needs room for two copies to learn one fact. |
| A key twice | A migration, whose loop gives both | Keeping the entry that lookups found. It may be the older. |

A root with no layout is not always of 0.2. Its name and its layout were two first copies with no order between them, so a crash could save the name alone. A new root's layout
is now saved first, which costs a round trip when it is made. An empty root, and one of standard types only, opens unasked.

Maps that 0.6 had marked as read are read once more. Nothing is moved there, since the program may have erased the other entry.

## A frozen root

A migration is atomic only if the old root stays whole.

| Option | Verdict |
|---|---|
| Pass `const Old&` | It breaks every documented conversion, and `share()`, `root()` and other threads still write. |
| Copy the root first, or undo | Room for a third copy |
| Compare at the end | It finds the loss after it is saved. |
| Refuse in the space | Chosen. It covers every handle, and containers that programs build. |

A write already tests whether its space is open, so frozen is one more value of that byte, and a write to a local object has no new test. Sequences, lists and caches change local state first, so they ask
as they begin, and a flush closes their fast paths. Reads that recover a container or take write pins pass, through `OwnChanges`. Since 0.8 the freeze comes [behind the gate](a-migration-uses-the-gate.md).

Nothing lists the objects that the old root points to, so if its type has plain pointers, every plain free in the heap throws meanwhile.

At first a write was tested as it began, so one that was waiting for a fetch or a guard could land after the conversion had read its key. Now it is tested once it holds its pin or its `OpenChange`,
and the freeze waits for those that it finds held. A call that changes local state first is admitted as a whole, by `OpenWrite`. Draining the heap's gate would have been simpler, but it waits for every long call on any root, such as another migration.

## Keys at every opening

Keys with a program's own codec are now read at each opening. For two million that took 0.5 to 0.9 s on a busy machine, where the same build of 0.6 took 1 or 2 ms. `kIsStableKey` skips it.

## A collect in a full pool

A `collect` that fails midway leaves garbage that points to freed garbage, unless its notes let the next opening finish. It wrote one for each object, and a full pool refused them.

| Option | Verdict |
|---|---|
| Throw `PoolFull` | A full pool is when people collect. |
| Free those that nothing points to first | A chain takes a flush for each link, and a ring never ends. |
| The same notes, with no credit | They are about as large as small objects. |
| The table's own words, with no credit | Chosen. They take 16 bytes for up to 64 objects, and less than the table, which the budget bounds. They also save a second scan of the heap. |

Release 0.6 reads only the key of such a note, so it frees one object of each, as safely as before.
