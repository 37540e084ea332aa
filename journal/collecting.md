# Collecting what a crash leaves behind

## The problem

Every ordering that keeps a field from dangling errs toward a leak. A crash left behind each owned object that was made
but not yet linked, unlinked but not yet freed, or held by a temporary, and whatever those owned. A free waits for a
barrier, which may be a minute away, so that is not only a few objects. Nothing ever took them back.

A wrong free is far worse than a leak, and three things make one easy. The library does not know an object's type. A
plain `Ptr`'s ID may be kept anywhere. And an open must not wait for work in proportion to the heap.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| An intent record with each make and drop, settled at the next open | Two more writes for each. To settle one, it must name the value that may hold the object, and sorts, stages and waiting puts move values about. |
| Make each owning write an atomic group | A sequence's ends are not objects until a flush, and nothing covers local owners or temporaries. |
| Find the objects that nothing mentions, and free each with its type | The program may lack the type. And a dead parent's fields may be stale, so its children may have other owners. |
| Count mentions, and free down the tree | A child's pointer to its parent keeps both for ever. |
| A call that stops the program and traces | It is no default. |
| Trace bytes in the background, from the opening | Chosen. |

- **An owned object has a bit in its ID.** So nothing is written for each object, and a heap with no owners pays one load
  for each miss. Objects from earlier versions have no such bit, and are never collected.
- **Any 16 bytes that start with the heap's ID are a pointer.** That needs no types, sees into classes that list nothing, and keeps
  an ownerless object that a plain `Ptr` reaches, which the promise of no dangling pointers requires. A stale one, as in a
  popped element, keeps its object until a later pass.
- **The barrier is on fetches.** A scan is no snapshot, and a pointer can move from where it has not looked to where it has, or
  into a local variable. A barrier on writes misses the local, and a blind put has no old value to show. But at the
  opening nothing is resident, so every pointer that the program can get comes through a fetch or a scan. The same
  hook does the tracing: the pass only has to fetch what it has reached.

That is also why a pass cannot start later in an opening.

## Where an owner can hide

Each of these would be a wrong free. All but the last have a test that failed with the guard taken out.

| Place | Answer |
|---|---|
| `release()`, after which the ID may be in a file | A saved note exempts its run of 16,384 IDs. One for each object would have to be erased by every free. |
| A field in another heap | The same, so each store now says which heap it goes to. Turning collection off in a process with two heaps was simpler, but one open would then wait for the other's pool. |
| A `Codec` that writes a pointer as text, or compresses it | A program that has a codec for a type which may hold one collects nothing. No test at run time can tell, since such a store need not involve the library. `kShowsPointers` lifts it. |
| A local owner that outlasts an opening | A process that has had owners in a heap makes no pass there. |
| A sort's copy, whose blocks cut through elements | It never cuts a pointer. Before that, a crash in a rearrangement of 10,000 elements lost 6 objects. |
| An older library, which records none of these | The heap becomes format 4. |

`abandon_root` exempts everything so far.

## Memory

The marks are exact, since a false one in a Bloom filter would stop the trace short. They take two bits for each ID in words
of 64, and a thirty-second of the budget at most. An object whose word finds no room counts as a root. The next pass then takes
half as many runs of IDs, chosen at random. In such a heap a dead structure that spans runs goes slowly, and a dead ring that
spans many may stay.

## What it costs

Single runs with 256 B objects, a budget of 64 MiB and 3 servers, on a machine with three times as many busy threads as cores.
The pass rests for three quarters of the time, unless `for_each_object` is waiting for it.

| Heap | Open | Pass | Without its rests |
|---|---|---|---|
| 500,000 objects, each owned by a map's entry | 0.09 s | 3.0 s | 0.8 s |
| The same, in chains of ten | 0.06 s | 17 s | 1.4 s |
| One chain of 20,000 | 0.02 s | 3.1 s | 1.2 s |

Its effect on a program's latency was not measured. A program that never stays up for a whole pass collects nothing.

## What is left

| Leak | Why |
|---|---|
| A plain `Ptr` that was made and not linked, or whose `free()` had not reached the pool | Its ID may be kept outside the heap. A note for each free would make it collectable, as a group's is, but doubles the cost of a free, and makes every such heap read itself after a crash. |
| A shared object whose count a crash left high, once its last real owner goes | Bytes do not tell a field from a `Ptr`, so a pass cannot mend counts. The pass after the next crash frees it, so it is one crash's worth, and does not add up. |
| A cycle of shared owners, in a program that never crashes | It is the program's own doing, as with `std::shared_ptr`. A pass frees it too. |
