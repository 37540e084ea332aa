# An object lives while any field names it

## The problem

A copy of a stored field owned nothing, and the library did not know that it existed. Three ordinary programs lost data so, and each works with a standard map:

- `Page page = *pages.get(1); pages.erase(1);` freed what `page` pointed to, even through a `SharedField`.
- `std::move` of such a copy took nothing. An overload of `std::move` refused the constant copies, but a named one has the type of a value that does own.
- An `update` that threw freed what had come into its value as a whole `std::vector` or a swapped struct, and a retry stored nothing.

## Invariants

1. While its heap is open, no owner frees an object that a local field names. The test is made in one place, where a last claim would free its object.
2. The claim that would have done so is *inherited*. It ends with the last such field (and [until 0.8](fields-in-guards-and-groups.md#a-close) as the heap closed or was handed over), unless a store takes it. So an inherited claim always has a field, which every look-up checks.
3. Taking it is a move, and marks the object, since the erasure that dropped it may not be saved yet.
4. A failed update ends only the claims that it made. Any other that it cannot give back never ends, and the update throws `UsageError`.

## Options for copies

Only the last was built. The others fell on paper.

| Option | Why or why not |
|---|---|
| Values with fields cannot be copied out | It breaks every `get` and loop over them, and a `Cache` could not be read safely at all. |
| Every copy is a counted owner | Each `get` would write a mark and a count to the pool, and a unique object would need a count. |
| A drop gives its claim to each copy's entry in the table | It visits every copy at every drop of a shared object, and must agree with loans and spent claims. |
| Copies enter the table with no claim, and the last claim waits beside them | One look-up before a free, and no existing state changes its meaning. |

Two things followed. A copy of a `SharedField` can now be stored anywhere, as one more owner. It was refused only because its object might have been freed, and refusing it would have made `erase` and then `put` depend on the background's speed.
For the same reason a unique claim is inherited before it is handed to the background. And the overloads of `std::move` have gone.

## Options for a failed update

| Option | Why or why not |
|---|---|
| Give it all back | A vector's move runs no code of its fields, so the library never learns where it was. A swapped struct's other members stay swapped. |
| Spare the objects, and throw the first error | The program would retry after `Unavailable`, and store an empty vector in silence. |
| Spare whatever is older than the update, by its ID | IDs say nothing of a new claim on an old shared object, and each heap has its own. |
| `make_unique` and new shares are noted, and all else is spared with a `UsageError` | Chosen. A wrong guess only leaks, and says so. It also covers a pop into the value, `std::exchange`, and an old object inside a new one. |

## What went wrong

- The first version freed inherited objects at `exit` too. The program simulator hung in 10 of 101 seeds with `--exits`, and none of 300 without that step. Other threads also run on, and would have found their objects gone. An exit now leaves them, as it leaves a popped value's.
- A pointer that had got its object back was reported as spared. The unit tests expected any `Error`, so only the simulator saw it, in a full pool.
- A copy that was copied into a refused value lost its inherited claim to the sparing, though it still named the object.
- About 25 existing tests kept a copy in scope while they checked that its object had gone. Programs that count objects will see the same.

## Costs

Nanoseconds of the caller's CPU time for each of 20,000 resident values with one `UniqueField`: the best and the median of eight runs, alternating with 0.6.0, under GCC 12.
The machine was overloaded and runs differed up to fourfold, so only the row of `get` shows a clear difference.

| Call | 0.6.0 | Now |
|---|---|---|
| `get`, with no owning field | 72, 156 | 62, 145 |
| `update`, with no owning field | 126, 228 | 105, 208 |
| A read guard | 37, 151 | 35, 75 |
| `get` | 134, 192 | 248, 325 |
| `update` | 860, 984 | 984, 1,111 |
| `make_unique` and `put` | 2,210, 2,693 | 2,301, 2,614 |
| `make_unique`, and drop it | 1,024, 1,055 | 943, 1,439 |
| `take` and `put` | 3,010, 3,149 | 2,981, 3,528 |

So a copied field costs about 120 ns, and an entry of 40 B in a B-tree.

## What it leaves

- A temporary that a `put` refuses still frees its field, as it would a `std::unique_ptr`: no field names the object then. Sparing it would leak at every refused `put(k, Job{make_unique(...)})`, which makes the same calls.
- A write guard still cannot refuse a copy of a `UniqueField` that comes as an rvalue, since a move must not throw. The next flush does.
- A failed update did not spare copies whose element's free was still in the background. [It does now](failed-updates-spare-copies.md).

Reads that took no pin, and threads that share an object, are in [copies-are-named-in-time](copies-are-named-in-time.md).
