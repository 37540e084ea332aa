# Which limits stand

## The problem

A model sorted 0.6.0's losses and wrong answers by reading, and called 12 not bugs and 15 beyond any fix. Such a verdict ends the work on a case, so another model, which wrote
neither the code nor the list, tried to refute each. [The page of limits](../docs/limits.md) has what stands. "Ran" means a small program under GCC 12 and Clang 19. The rest is on paper.

## What fell

| Case | Change | Price |
|---|---|---|
| A transform's result hides a view | Any class whose fields cannot be seen is refused, until `FARHEAP_HOLDS_NO_VIEW` or a `Codec` vouches for it. | One line for each safe class. A closure cannot be named, so a lazy view that captures eight bytes or more is refused: return a vector. |
| An old reference from a map's iterator or a scan | Under AddressSanitizer each entry, and each chunk of a scan, has its own allocation. | A map's iterator has two more `shared_ptr`s, null in other builds, so that sanitized and plain code agree on its layout. |
| A first row of numbers passes for a pivot's labels | Two years must be neighbours, and quantiles must have `0.5`. | `shop,2010,2020` and `shop,0.9,0.95,0.99` need `trust_header`, as in 0.6.0. |

**Transforms.** The plan was two lines, for a program's own classes. Listing result types (ran) found more that compiled and dangled: `std::smatch`, `std::function`, `std::any`, a `unique_ptr` to a view,
a lazy view whose closure captures the element, a private pointer into a struct of numbers, and `&x` over a vector of numbers. A standard class is now judged by its template arguments.
Over numbers, spans and classes still pass, since `[&](int i) { return std::span(rows[i]); }` is the common use. Vouching by `AsBytes` alone was dropped, since it also promises a stored layout.
My first version probed closures with `bit_cast`, which is a hard error in GCC 12.

**Poisoning.** The first idea was to poison the iterator's old slot. But the next entry goes in that slot at once, and poison in a stack frame must be lifted before each copy. Freed memory needs neither.

**Labels.** Letting pandas's pivots load had made `gold,1950,1955` above `oil,80,82` lose its first row, which 0.6.0 refused. So did `run1,0.12,0.35,0.81` above longer times. Both throw again.
To refuse all labels would leave no such loss, but would refuse what pandas writes by default. So `gold,1950,1951` and `a,1,2,3` above fractions are silent, and were not in 0.6.0.

## What fell, and needed a new format

The order of a `List`'s elements was said to die with the links. That holds for inserted ones. Those from `push_front` are in the order of their IDs, and a later opening skipped them only because it could not
tell them from the remains of a `clear`. Storing where the last `clear` ended would fix that, in a new heap format. So it was [a bug](bugs/sound-list-walk-skips-pushed-elements.md), and no limit. Format 7 has since fixed it.

## What stood

| Case | Attempt | Why it failed |
|---|---|---|
| Views of copies | The compiler's warnings (ran) | Clang warns of `load()` and `*get()`, and GCC of nothing. Neither sees `(*it).name` or `get(k)->name`. [A refusing string class](bugs/reference-outlasts-a-temporary.md) refused right lines too. |
| `auto&& x = v.at(i)` | Return a `const T&&` into a default argument (ran) | The write is refused, but `const T& x = v.at(i)` then dangles. |
| `std::any` | Give the wrapper an `operator std::any` (ran) | It mends `any a = *it`, but not `any a(*it)` or `a = *it`. |
| `printf` | Make the wrapper unfit for `...` (ran) | Both compilers take even `v[i]`, which cannot be copied. Both warn under `-Wformat`. |
| A codec's meaning | Store a sample, and check its round trip | The test's codec passes: "5" decodes and encodes to "5" in both builds. |
| | Store the sample's decoded fields too | That catches the test. It also refuses a program that moves a field from euros to cents and rightly converts in `decode`, and it sees no private field and no value but the sample. |
| `Ptr<T>(id)` | A type in each new object | It takes a heap format and bytes in every object, and old objects stay untyped. `migrate_root` and `Ptr<std::byte>(id).free()` rename types on purpose. |
| A changed order | Check the neighbours of each miss | The search ends far from the moved key, among keys that are in order. A full check makes each miss read the map. |
| `Timestamp` | A derived class that saturates | Its name is in every root's type, and differs (ran). Each such root would need a migration, and a plain `sys_time` would still overflow. |
| | Overloads for coarser times | So "farheap is never called" is not quite true of `push_back(day)`. But every write of every container would need one, and a struct's field would still overflow. |
| A header of words | Demand an option for any file of only text | It refuses the commonest file of that kind, and `Ann,unknown` above numbers would still pass. |
| A refused temporary | Leave its object allocated | The caller's field is null either way, and every refused `put(k, Job{make_unique(...)})` would leak. |
| A cut-off owner | A lease | [It stops every program in an outage](cut-off-owners.md), and a pause can follow the check. |
| A disk's last second | Tell etcd before confirming | Every save would wait for etcd, and none could be made without it. |
| A lost name | Names in `state_dir` | One more record needs one more fault, and can go back too. It would narrow the case, and was not built. |
| Old files of etcd, a copied pool | Bind the pool to its machines or paths | A pool that is moved, or restored to new machines, has the same inputs, and an image of a machine has its identity. |
| An abandoned takeover | Let the asker confirm | It can end just after that message too. |
| A corrupt overwrite, a third copy, mirrors, one rack | None found | The first two have twin histories in their tests, with the same survivors and different right answers. The others have no server to use. |
| A `List` that only 0.6 has changed | Compare the two histories' bytes | They are equal if the summary is lost. With it, counting could find a few more elements. The rest are skipped, with `DataLost`. Two [wrong answers beside it](bugs/sound-list-walk-skips-pushed-elements.md#two-ways-to-show-a-cleared-element) fell. |
| A `List` shows an element whose erasure was never flushed | Save erasures before a flush removes the mark | It costs each flush a round trip, and closes only a crash inside one. After any other, the node is the same whether or not the lost links bypassed it. To skip it would skip flushed elements too. |
| An order that was sent to members who had died, with the owner | Give the owner the record only after their receipt | Each failover would take a round trip more, and they can die just after the receipt. The survivors then cannot tell whether one write was saved. `LateOrder.Limit*` |
| A heap that opens after `Fenced` takes a pointer from the lost state | Bind later openings too | It is a rule of use, and no impossibility. Lost new objects could be listed, for a lock in each `make`, but lost removals cannot. The program has been told, and one heap that is opened again does the same. `UnsavedRemovalTest.Limit*` |
