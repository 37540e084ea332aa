# Owning fields: which copy is the owner

The tickets that this describes were later replaced by [fields that move](fields-that-move.md), and copies now [keep their objects](fields-keep-their-objects.md).

## The problem

An owning field is 16 trivially copyable bytes, so `Owner copy = *map.get(1); copy.text.reset();` freed the stored
field's object. The reverse held too: nothing ran when a value was erased, overwritten or evicted, so a small cache
leaked 981 of 1,000 objects. Both were documented, and both are wrong by default.

## Options

Only the last was built. The others fell on paper.

| Option | Why not |
|---|---|
| Real copy and move constructors, and a destructor | The enclosing struct stops being trivially copyable, so it can no longer be packed, sorted as bytes or read by agents. And for a class with private members, nothing tells whether the rest of it may still be stored as bytes. |
| `reset()` asks whether its own address is under a write pin | It misses `=`, `std::swap`, a `vector` that shrinks, and any field behind a `Codec`. |
| Count every object, so that a stored copy is one more owner | Each free of a unique object would fetch a count. |
| Each write compares the old value's fields with the new one's | Chosen. It needs the old value, so a `put` of an owning type is no longer blind. |

The comparison settles what is dropped. It cannot tell whether a field that *appears* is new or a copy, so the claims
of new fields are listed in a table until they are stored.

- The first design keyed that table by object alone. With a shared object, one thread's `reset()` of a copy then takes
  the claim that another thread is about to store.
- A flag in the field is not enough either: a popped value that has been stored still has the flag, and its
  destructor takes the other thread's claim. So the field carries a serial number in the unused top bits of its ID.
  Stores clear it. `ThreadsPassValuesThatShareOneObject` is that race.
- A stored copy of a shared field could simply add an owner. But `std::stable_sort` holds elements in a buffer of
  copies, so it would free objects and then store them. Copies are therefore refused, which stops the algorithm at
  its first write. `rearrange` turns the accounting off, and checks instead that the sum of the fields' hashes has
  not changed, since `std::remove_if` inside it would double fields.
- Claims that are still in the table could be freed when the heap closes. They are not, because a field inside a class
  that the library cannot see into is stored without its knowledge. A leak is the safe way to be wrong.

## Tickets that are never redeemed

A field inside a class that the library cannot see into is stored with its ticket, so the table grew by an entry for each
such store. Nothing tells those tickets from the ones of a program that is holding a million new values.

| Option | Why not |
|---|---|
| Forget old tickets | That program's stores would throw. |
| Charge the table to the budget | The first program would end in `BudgetExceeded`. |
| Detect such a class at compile time, by a trait that its implicit members inherit | It would refuse released programs, and cannot see through a `Codec`. |
| Move old tickets to a temporary far container | Chosen. It is exact, and costs 16 B a ticket in the pool until the heap closes. |

Each store is followed by a redemption that is meant to fail, when the temporary that was passed ends. That must not become
a fetch. So each shard remembers the highest object that it has spilled, and a doubtful redemption in a destructor is
left to the background with the free.

## Frees that need the pool

Erasing a resident value fetched its children and counts, and went to the background only after the timeout. Now each claim
is first checked against what is resident, and goes to one queue if anything is missing. A task for each was the old way,
but with the pool paused there would be one for every erasure. Sending every free to the queue would be simpler, but one
thread would then do the frees of all.

The first version left `exists()` true until the queue got there, which three existing tests rejected. They were right, since
programs could see that too. So the calls that could tell now wait for the queue. `exists()` waits only if the object is
remote or is itself queued, so it can still be true for a moment of a resident object whose remote owner is being freed.

## Types that are not at hand

`remove_root` has only a name. Each owning root type registers itself at start-up, from the instantiation of
`Heap::root`. The stored layout tells a program without the type that it would leak, so it refuses.

A migration stores copies on purpose, and a crash must leave either root whole. Each carried object is listed in a
temporary container as having a second claim. Whichever root is dropped uses that up, so success and failure run the
same code.

After a crash, the objects of a temporary, or of a root that was half removed, are left to [`Heap::collect`](collecting.md): the next owner
does not know the type. Emptying a root before it loses its name would avoid that, but a crash would then leave it half empty.

## What a shared field costs

Setting and resetting a `SharedField` took 66 to 90 times as long as copying a `std::shared_ptr`, which is two atomic
operations. The first change to an object since the last barrier makes three writes to the pool: its mark, its count
and the mark's erasure. The mark costs about as much as making an object. Later changes share it, and cost a fifth.

These are nanoseconds of the calling thread's CPU time for each of 100,000 resident objects, as medians of nine passes.
The machine was overloaded, and passes differed by a third, so only the large differences mean anything.

| Operation | Writes | Time | With the mark's index slot prefetched |
|---|---|---|---|
| Set and reset | 3 | 1,903 | 1,840 |
| Set | 3 | 1,575 | 1,351 |
| Reset | 3 | 1,561 | 1,401 |
| Set and reset, always on one object | 0 | 447 | 370 |
| `share()`, and drop the result | 0 | 319 | 318 |

`share()` used to make the same two changes as the first row. Its owners are now counted in local memory, and reach the
stored count only if they become fields. That also ended a leak: a crash used to put in doubt, for good, every object
that a reader had lately shared. The table belongs to the process and not to the heap. Otherwise an owner that outlives
a reopening would take its claim from the stored count.

The first row is still far from its floor. These ideas were not built:

| Idea | Objection |
|---|---|
| Count a new field only when it is stored | The benchmark's field is never stored, so it would gain and programs would not. A field in a class that the library cannot see into would go uncounted, and dangle. |
| One mark for 64 neighbouring IDs | It helps only changes in the order of making, and a crash leaks the neighbours. |
| No marks: save an increment first, and write a decrement after the next barrier | The most promising, with one write for each change. A hot count needs a reserve, since saving one object first twice seals the batch, and closing needs a second barrier. |
