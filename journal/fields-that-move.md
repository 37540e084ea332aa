# Owning fields that move

## The problem

A field was trivially copyable, so nothing ran when it was moved, overwritten or destroyed. A moved field was not null, and one that was assigned twice leaked.
An unstored field carried a *ticket*, a serial number in the top bits of its ID. Those repeated, so a stale copy could pass for the owner and free a live object.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| A field that cannot be copied | `get`, `load`, iterators and migrations all copy values. |
| One bit for "owns", which a copy clears | There is no room for the heap's opening. Old heaps hold fields with that bit set, and any copy of the bytes would be a second owner. |
| A table of owners by address, in which a copy never owns | `batch.push_back(job)` worked in 0.5.0, and would now free the object when `job` ends. |
| A table by address, in which an unstored field shares one claim with its copies | It is what tickets meant, but exact, and the last copy to end frees. |

The top bit now says only that the table is worth a look, so a copy of a stored field ends without one.

## Moving a stored field

A move must not throw or wait. Taking the claim at once would also mark every field of a vector that is shifted in an `update`, and a crash would then leak them all.
So the new field only *borrows*. When the write is committed, the stored value has first choice, and a claim that it dropped goes to a borrower that is still alive. A write that throws has nothing to take back.

At first any field that was moved borrowed from the innermost open write with its object. An independent, model-run test [lost objects in six ways](bugs/moved-fields-lose-their-objects.md) so.
Now an `update` lends to each field of its value before the program sees it, and a move under a write guard finds its lender by address.

## Stored bytes

No format changed. But whether a type is stored as its bytes used to be `is_trivially_copyable`, and now no struct with a field is.
The library asks instead whether it would be but for its fields. A field's constructors are `noexcept`, and its assignments and destructor `constexpr`. A struct that has lost one of these has written its own.

Forty types were compared with 0.5.0, under GCC 12, the newest GCC and Clang 19. These differ:

| Type | What happens | What to write in its `Codec` |
|---|---|---|
| A class with private members that cannot be copied, or that has an `optional` field | It does not compile. | `kCopiesAsBytes = true` |
| A class with `kFarheapFields`, a constructor and a destructor of its own | Its old root throws `TypeMismatch`. | `kCopiesAsBytes = false` |
| With Clang, a `pair` of a struct that has a constant field | The same | `kCopiesAsBytes = true` |

No compiler casts such a class from bytes, so the library can no longer look for addresses in its private members, and it needs `AsBytes`.

The first guess was that `noexcept` would do for everything. But libstdc++'s `optional` loses it, and `=` must throw under a write guard.

## Costs

Times were not measured.

- An unstored field takes an allocation and an entry in the table, about 100 B, which no longer spills to the pool. Each of its moves takes a spin lock twice.
- A write guard on such a value takes a lock of the process twice, so that a field can find it from any thread.
- A class that lists its own fields is encoded twice for each store, to look for one that it omits.
- An `update` makes such an entry for each field of its value, until it ends.
- `resize` through a write guard visits every field of the vector.
- A class that leaves its objects to `Heap::collect` must list its fields, or their destructors would free stored objects.
