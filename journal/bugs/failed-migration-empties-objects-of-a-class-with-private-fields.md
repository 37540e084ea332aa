# A failed migration empties objects of a class with private fields

**Found by** an independent, model-run test of [the fix for plain structs](failed-migration-empties-the-objects-that-the-root-owns.md).

**How it showed.** A map's values owned documents of a class with a private `UniqueField`, which it listed with `for_each_owned`. A conversion took each field with `exchange`, which was not refused, and threw half way. The root was old again, and half of its flushed documents had no text. It was the same behind a `Ptr`, or if only the root's value was such a class.

**Cause.** `Layout::points_to_owners` reads the stored layout, which shows no private member, and took what it could not see for plain data.

**Fix.** A type that the layout cannot see into counts as leading to owning fields, wherever it lies. That was already the rule for plain pointers. An incomplete type counts too, which has no test.

**Test.** `MigratedPointersTest.SoForAnOwnedClassWithPrivateFields`, `SoForSuchAClassBehindAPointer` and `SoForARootOfSuchAClass`. All three fail without the fix, and the script held on the fixed build.

**Cost.** While a root with any such class is converted, no object of its heap can give up an owning field, even if the class holds only plain data.

**Ruled out,** by reading. To refuse that during every migration needs no question about types, but it would fail other threads' writes beside the migration of a map of integers.

**What it leaves,** by reading. `remove_root` of a root that has not been opened asks the layout whether it owns objects. If only private fields do, it is not refused, and their objects stay until `Heap::collect`.
