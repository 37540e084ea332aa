# A refused update frees a field that was swapped with `std::swap`

**Found by** an independent, model-run test of the client library.

**How it showed.** An update put a field into its value with `std::swap`, or moved in a `std::vector` of fields, and threw. The objects were freed, and the repeat stored none.

**Cause.** `std::swap` assigns to the local field, which is then forgotten as a source. A vector's move runs no code of its fields.

**Fix.** `std::swap` has an overload for fields, which notes both as swapped. Unlike the unqualified `swap`, it takes copies and never throws, as before.

A vector, and a struct that is swapped whole, are not given back, but [their objects are spared](../fields-keep-their-objects.md). The library never learns where the vector was, and the struct's other members stay swapped too. Copy them in: an unstored field shares its claim with its copies.

**Test.** `RefusedUpdateTest.SoDoesOneThatWentInByAQualifiedSwap`, and `AVectorThatWasMovedInIsSpared`.

**Cost.** None.

**Tried and failed.** To keep every source that is assigned was dropped on paper: a variable that has been given the next job would get the last one's object.
