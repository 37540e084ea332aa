# An owning field in a private vector leaks

**Found by** the model that refused classes which hide owning fields, and shown by an independent, model-run test.

**How it showed.** A class with a `Codec` kept its owning fields in a private `std::vector`, and had no `for_each_owned`. It compiled, and erasing its value left the objects.
Nothing is lost: `Heap::collect` frees those, and keeps the ones that a stored value still names.

**Cause.** The compiler finds a hidden field by the class's layout, and a vector's elements are not in that.

**Fix.** None. Give the class `for_each_owned`.

**Test.** `UnstoredFieldsTest.KnownBugOneInAPrivateVectorIsFreedOnlyByCollect`.

**Rejected.** To refuse every class with a `Codec` and private members would refuse nearly every use of a `Codec`.
