# Collecting what a crash leaves behind

## The problem

Every ordering that keeps a field from dangling errs toward a leak. A crash leaves behind each object that was made
but not yet linked, unlinked but not yet freed, or held by a temporary, and whatever those own. A free waits for a
barrier, which may be a minute away, so that is not only a few objects. A program could list them, but had to work out
for itself which no root reaches.

A wrong free is far worse than a leak, and three things make one easy. The library does not know an object's type. An
ID may be kept anywhere. And an open must not wait for work in proportion to the heap.

## The first design was wrong

Commits 6f24dcf and dca2432 traced the heap in the background after each crash, and freed every object from `make_unique` or
`make_shared` that no stored pointer reached. The guess was that an owned object with no owner is garbage.

It is not. P3 says that a restart can reattach to every object written before a barrier, and the released manual
says that `for_each_object` finds them. A flushed object that a local `UniquePtr` held, or a job that had been popped and was
in hand, was freed before it could be listed. The design's own main test asserted that. We had checked it against "no pointer
dangles", and not against the other promises.

The cost should have been a warning. To guess safely it needed all of this, which has gone:

| Place where an owner could hide | What it took |
|---|---|
| A plain `Ptr`, whose ID may be anywhere | A bit in the ID of each owned object, and a second run of IDs for each thread |
| `release()` | A saved note for its run of 16,384 IDs, so `release()` could wait and throw |
| A field in another heap | Every store of an owning value said which heap it went to |
| `abandon_root`, and a local owner that outlasts an opening | A record to erase, and a table of flags in each process |
| An older library, which records none of these | Format 4, for any heap with one owned object |

## What may be freed without asking

| Objects | Verdict |
|---|---|
| Made after the last completed flush | No. Each flush would have to save a mark for each run of IDs. `evict()` also saves an object, so those would need a record too, and it still takes a trace. |
| Dropped or freed, with the free lost | No. In the pool they look just like objects in hand. A note for each free would tell them apart, but doubles its cost, and makes every heap read itself after a crash. |
| Freed by a group | Yes. The program has freed them, and a group promises all or nothing: a job that is counted as done must not be listed again. [The group leaves a note](atomic-groups.md#frees). |

A note cannot simply be obeyed, since a lost plain write may have brought a pointer back. Hiding noted objects from
`for_each_object` needs no trace, but then hides some that a root reaches. So the background pass stays for these alone. It runs only if there are notes,
and a library that ignores them only leaks, so they need no new format.

- **Any 16 bytes that start with the heap's ID are a pointer.** That needs no types, and sees into classes that list nothing.
  A stale one, as in a popped element, keeps its object.
- **The barrier is on fetches.** A scan is no snapshot, and a pointer can move from where it has not looked to where it has, or
  into a local variable. A barrier on writes misses the local, and a blind put has no old value to show. But at the
  opening nothing is resident, so every pointer that the program can get comes through a fetch or a scan.

## The rest: one call

| Option | Verdict |
|---|---|
| An intent record with each make and drop | Two more writes for each. It must name the value that may hold the object, and sorts, stages and waiting puts move values about. |
| Find the objects that nothing mentions, and free each with its type | The program may lack the type. And a dead parent's fields may be stale, so its children may have other owners. |
| Count mentions, and free down the tree | A child's pointer to its parent keeps both for ever. |
| `heap.collect()` on an open heap | It cannot see an object that this process popped before the call, unless every pop and `take` records it. |
| An option of `open`, for a background pass | It has no downtime. But it has no moment at which to say what it freed, and it keeps every race of the first design for every object. |
| `Heap::collect(name)` on a closed heap | Chosen. |

Only the last was built. A closed heap has no local owners and nothing moves, so there is no race to reason about. It needs no
record and no bit, so it also frees plain objects and those of old releases. Pointers outside the heap are for the caller to name. The price is
that the heap is out of use meanwhile. One crash leaks little, so that can wait for a planned stop.

Its marks are exact, since a false one in a Bloom filter would stop the trace short. They take two bits for each ID, in words
of 64. The first design took a random part of the heap when they did not fit a thirty-second of the budget, and could miss a dead ring.
With the budget to itself, `collect` takes a quarter, which at 48 GB covers 11 billion dense IDs, and otherwise throws.

Single runs with 256 B objects and 1% more as garbage, a budget of 64 MiB and 3 servers, on an overloaded machine:

| Heap | `collect`, with its open and close |
|---|---|
| 500,000 objects, each reached from a map's entry | 1.1 s |
| The same, in chains of ten | 1.6 s |
| One chain of 20,000 | 1.1 s |

The first design's passes over heaps of these shapes took 3.0, 17 and 3.1 s, since they rested for three quarters of the time. The pass for
notes rests in the same way. Its effect on a program's latency was not measured.

## Wrong frees that tests found

| Cause | Answer |
|---|---|
| A sort's copy cut blocks through pointers, and a crash in a rearrangement of 10,000 elements lost 6 objects. | No block ends inside a pointer. |
| A `Codec` writes a pointer as text, or compresses it. | A program with a codec for a type that may hold one writes no notes, and cannot collect. No test at run time can tell. `kShowsPointers` lifts it. |
| An agent, such as `read_part`, gave the program a pointer that no fetch had shown to the pass. | A call of an agent stops the pass. Its result may be in any form, so searching it would not do. |
| A note outlasted the return of its object's pointer. The object was freed after a later crash, when it was in hand. | The pass erases the note of an object that it reaches. |

## What is left

| Leak | Why |
|---|---|
| Whatever a crash leaves, in a program that never calls `collect` | P3 |
| A shared object whose count a crash left high, once its last real owner goes | Bytes do not tell a field from a `Ptr`, so `collect` cannot mend counts. The next one frees it. |
| An object that only a stale pointer reaches | The trace knows no types. |

## Two caveats that stay

We checked both for a silent loss or a wrong answer, and found neither.

**Crashes, doubled owners and unstored values leak until `collect`.** Every object still reads as it was written, `for_each_object` lists it, and a pool that fills throws `PoolFull`.
Each leak is the safe side of a question that the library cannot answer: a crash leaves garbage that looks like objects in hand, either of two owners
may be the one that the program uses, and a trivially copyable value has no destructor to say that it was dropped. The first design above guessed, and lost data.

**`Ptr<T>(id)` is checked only by size.** The program asserts the type, as in a cast from `void*`, and the constructor is explicit. Every `Ptr` that
the library hands out has had its layout checked through a root. To check a cast, each object would have to carry its type: an ID has no bits to spare,
a tag costs every object room and every hit a comparison, and no stored object has one. It would also refuse a renamed struct, and the
`Ptr<std::byte>` that frees an object of unknown type.
