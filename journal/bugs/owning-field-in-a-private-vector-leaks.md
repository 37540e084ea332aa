# An owning field in a private vector leaks

**Found by** the model that refused classes which hide owning fields, and shown by an independent, model-run test.

**How it showed.** A class with a `Codec` kept its owning fields in a private `std::vector`, and had no `for_each_owned`. It compiled, and erasing its value left the objects.
Nothing is lost: `Heap::collect` frees those, and keeps the ones that a stored value still names.

**Cause.** The compiler finds a hidden field by the class's layout, and a vector's elements are not in that.

**Fix.** Storing such a value throws `UsageError`, and its fields keep their claims. A store takes the tickets of all listed fields before it encodes,
so a good ticket in the encoded bytes belongs to a hidden one. Values that 0.4 stored have no good ticket, and are read and rewritten as before.

**Test.** `UnstoredFieldsTest.OneInAPrivateVector*`.

**Cost.** A program that relied on `Heap::collect` must now say `kLeavesOwnedToCollect`. Each encoding of a type that could hide a field is searched with `memmem`,
once for each heap in which the process has made one. In one run on a busy machine, that took a local `put` from 0.29 to 0.97 µs at 4 KiB, and from 85 to 169 µs at 1 MiB. A find counts only in what a `Codec` wrote, since an emptied `optional` beside it keeps its field's bytes. Other types pay nothing. A `Codec` that scrambles a field's bytes hides it from this, as it does from `Heap::collect`.

| Rejected | Why |
|---|---|
| Refuse every class with a `Codec` and private members | That is nearly every use of a `Codec`. |
| Adopt the fields that are found | The bytes do not give an object's type, so what it owns would leak. A program that stores copies in several places would have live objects freed. |
